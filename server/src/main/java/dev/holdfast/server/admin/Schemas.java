package dev.holdfast.server.admin;

import dev.holdfast.coordinator.SchemaRecord;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.disk.SchemaFile;
import dev.holdfast.server.link.Jars;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in remembering what the cluster's jars have declared.
 *
 * <p>The coordinator has the history, so that of two jars that start at once, one sees the other.
 * Every node follows it, and keeps a copy on its disk, which must have a peer's jar before the two
 * may speak. Peers pass their copies on, ahead of anything else that they say. So a jar is
 * remembered even if the only node that ran it is lost, and it gets into a backup or a rebuilt
 * coordinator without the old one.
 *
 * <p>A cluster that is made for a backup begins with the backup's history, so it never admits a jar
 * that could not have followed it.
 */
public final class Schemas {
  private static final Logger log = LoggerFactory.getLogger(Schemas.class);
  private static final Duration SAVE_PAUSE = Duration.ofSeconds(1);

  private final SchemaRecord shared;
  private final SchemaFile own;
  private volatile SchemaHistory known;
  private volatile SchemaHistory saved = SchemaHistory.EMPTY;
  private volatile Jars.History forPeers = Jars.History.NONE;

  /** The history as text, for the admin port and a backup's manifest. */
  public record Encoded(String base64) {
    public static Encoded of(SchemaHistory history) {
      return new Encoded(Base64.getEncoder().encodeToString(history.encode()));
    }

    public SchemaHistory decode() {
      try {
        return SchemaHistory.decode(Base64.getDecoder().decode(base64));
      } catch (IllegalArgumentException _) {
        throw new MalformedException("not base64");
      }
    }
  }

  private Schemas(SchemaRecord shared, SchemaFile own, SchemaHistory known) {
    this.shared = shared;
    this.own = own;
    this.known = known;
  }

  /**
   * Checks that {@link #admit} would take the jar, and stores nothing. A process may still be
   * refused for other reasons, and a jar that never ran must not count against later ones.
   *
   * @throws IllegalArgumentException if the jar may not follow the earlier ones, with every reason
   */
  public static Schemas check(JarSchema jar, SchemaRecord shared, SchemaFile own)
      throws IOException, InterruptedException {
    return new Schemas(shared, own, with(jar, shared.read().history().merge(own.read())));
  }

  /** Applies {@link JarSchema#retiringRemovalsIn} to a jar that has been checked. */
  public JarSchema retireRemovalsOf(JarSchema jar) {
    return jar.retiringRemovalsIn(known);
  }

  /**
   * Adds a starting node's jar to the history. It waits for as long as the coordinator is away.
   *
   * @throws IllegalArgumentException if the jar may not follow the earlier ones, with every reason
   */
  public void admit(JarSchema jar) throws IOException, InterruptedException {
    SchemaHistory onDisk = own.read();
    while (true) {
      SchemaRecord.Found found = shared.read();
      SchemaHistory next = with(jar, found.history().merge(onDisk));
      if (shared.compareAndSet(found, next)) {
        learn(next);
        return;
      }
    }
  }

  /**
   * For a running node: checks another jar as a start would, and returns what it then declares.
   *
   * @throws IllegalArgumentException if the jar may not follow the earlier ones, with every reason
   */
  public JarSchema vet(JarSchema jar) {
    return jar.retiringRemovalsIn(with(jar, known));
  }

  /** Asks {@link SchemaHistory#whyRestartsFor} of the latest history. */
  public Optional<String> whyRestartsFor(JarSchema jar) {
    return known.whyRestartsFor(jar);
  }

  /** As {@link #admit}, for a running node. One that it has saved needs no coordinator. */
  public void admitAndSave(JarSchema jar) throws IOException, InterruptedException {
    SchemaHistory before = saved;
    if (!Arrays.equals(with(jar, before).encode(), before.encode())) {
      admit(jar);
      save(known);
    }
  }

  /** Asks {@link SchemaHistory#hasChecked} of the latest history. Any thread may. */
  public boolean hasChecked(String state) {
    return known.hasChecked(state);
  }

  /** Returns the history that is on this node's disk. Any thread may ask. */
  public byte[] encoded() {
    return forPeers.encoded();
  }

  /** Returns what the links need, for a node that runs {@code jar}. */
  public Jars jars(JarSchema jar) {
    return new Jars(
        jar.fingerprint(),
        fingerprint -> saved.has(fingerprint),
        () -> forPeers,
        encoded -> save(SchemaHistory.decode(encoded)));
  }

  /** Writes the node's copy, and keeps it up to date. The node must hold its data folder. */
  public void follow() throws IOException {
    save(known);
    shared.follow(this::keep);
  }

  /** Returns the history for a backup: the coordinator's if it answers, or else the node's copy. */
  CompletableFuture<Encoded> export() {
    return shared.merge(known).exceptionally(_ -> known).thenApply(Encoded::of);
  }

  /**
   * Returns the history once a jar has joined it.
   *
   * @throws IllegalArgumentException if the jar may not follow the earlier ones, with every reason
   */
  public static SchemaHistory with(JarSchema jar, SchemaHistory earlier) {
    SchemaHistory next = earlier.admit(jar);
    // A jar that has run may add a few notes, which must not get it refused.
    if (!earlier.has(jar.fingerprint()) && next.encode().length > SchemaRecord.BYTES_MAX) {
      throw new IllegalArgumentException(
          "the schemas of this jar and the earlier ones exceed %d bytes"
              .formatted(SchemaRecord.BYTES_MAX));
    }
    return next;
  }

  /** It keeps trying, since the node cannot speak to a peer with a new jar until it succeeds. */
  private SchemaHistory keep(SchemaHistory more) throws InterruptedException {
    while (true) {
      try {
        save(more);
        return known;
      } catch (IOException e) {
        log.warn("Could not save this node's copy of the schemas", e);
        Thread.sleep(SAVE_PAUSE);
      }
    }
  }

  private synchronized void learn(SchemaHistory more) {
    known = known.merge(more);
  }

  private synchronized void save(SchemaHistory more) throws IOException {
    learn(more);
    byte[] encoded = known.encode();
    // A jar's own declarations refer to its classes, and would keep its load in memory for good.
    known = SchemaHistory.decode(encoded);
    if (!Arrays.equals(encoded, saved.encode())) {
      own.write(known);
      // First, since the frames that wait for it may be passed on as soon as it counts as saved.
      forPeers = new Jars.History(known.jars(), encoded);
      saved = known;
    }
  }
}
