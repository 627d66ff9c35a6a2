package dev.holdfast.server.node;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.host.folder.Folders;
import dev.holdfast.host.folder.TemporaryFolder;
import dev.holdfast.server.link.JarLoans;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deployed jars that a node keeps in its data folder, and the way to those that it lacks. Every
 * call blocks. Only those that change it need the folder's lock.
 */
final class JarShelf implements AutoCloseable {
  static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

  private static final Logger log = LoggerFactory.getLogger(JarShelf.class);

  /** A jar must leave room for the log. */
  private static final int FREE_BYTES_PER_BYTE = 3;

  /** A second operator's upload must not displace that of a deploy which has just begun. */
  private static final int OFFERS_MAX = 2;

  private static final Duration OFFER_TIME_MAX = Duration.ofSeconds(30);

  /** It keeps a few, and a report has room for no more. */
  private static final int LISTED_MAX = 16;

  private final NodeConfig config;
  private final Path folder;
  private final Set<String> sound = ConcurrentHashMap.newKeySet();
  private final Deque<Upload> offers = new ConcurrentLinkedDeque<>();
  private volatile List<String> digests = List.of();

  /** No node gave a jar, which may be otherwise in a moment. */
  static final class Lacking extends IOException {
    private static final long serialVersionUID = 1;

    Lacking(String why) {
      super(why);
    }
  }

  JarShelf(NodeConfig config) {
    this.config = config;
    folder = config.data().resolve("jars");
  }

  Optional<Path> fileOf(String digest) {
    return Optional.of(digest)
        .filter(DIGEST.asMatchPredicate())
        .map(folder::resolve)
        .filter(Files::exists);
  }

  /** Returns what it had when it was last changed. It does not block. */
  List<String> digests() {
    return digests;
  }

  /** Whether it has a copy that this run has written or checked. */
  boolean hasSound(Jar jar) {
    return sound.contains(jar.digest()) && fileOf(jar.digest()).isPresent();
  }

  /** Takes over an operator's upload, which is checked when it is first needed. */
  void offer(Upload upload) throws IOException {
    offers.addFirst(upload);
    while (offers.size() > OFFERS_MAX) {
      forget(offers.getLast());
    }
  }

  /** For those whose deploy was refused, or did not need them. */
  void forgetStaleOffers() throws IOException {
    for (Upload offer : offers) {
      if (offer.ageNanos() > OFFER_TIME_MAX.toNanos()) {
        forget(offer);
      }
    }
  }

  /** Returns a checked copy of a jar, from this node or else from any of those. */
  ApplicationJar obtain(Jar jar, List<JarReport> nodes) throws IOException, InterruptedException {
    String failure = "no running node has it";
    Optional<Path> own = fileOf(jar.digest());
    if (own.isPresent()) {
      try {
        ApplicationJar found = ApplicationJar.unpack(own.get(), jar, config.data());
        sound.add(jar.digest());
        return found;
      } catch (IOException damage) {
        sound.remove(jar.digest());
        log.warn("This node's copy of {} is unusable: {}", jar.label(), damage.getMessage());
        failure = String.valueOf(damage.getMessage());
      }
    }
    for (Upload offer : offers) {
      if (offer.digest().equals(jar.digest())) {
        return ApplicationJar.unpack(offer.file(), jar, config.data());
      }
    }
    var lenders = new ArrayList<>(lendersOf(jar, nodes));
    Collections.shuffle(lenders);
    for (JarReport lender : lenders) {
      try {
        return borrow(jar, lender);
      } catch (IOException e) {
        failure = lender.self().node() + " did not give it: " + e.getMessage();
      }
    }
    throw new Lacking("cannot get %s, since %s".formatted(jar.label(), failure));
  }

  List<JarReport> lendersOf(Jar jar, List<JarReport> nodes) {
    return nodes.stream()
        .filter(it -> it.lends().contains(jar.digest()))
        .filter(it -> !it.self().node().equals(config.name().name()))
        .toList();
  }

  /** It replaces a copy that may be damaged. */
  synchronized void put(ApplicationJar jar) throws IOException {
    String digest = jar.jar().digest();
    if (!hasSound(jar.jar())) {
      write(jar);
      sound.add(digest);
    }
    relist();
    for (Upload offer : offers) {
      if (offer.digest().equals(digest)) {
        forget(offer);
      }
    }
  }

  synchronized void keepOnly(Collection<String> kept) throws IOException {
    sound.retainAll(kept);
    for (Path file : files()) {
      if (!kept.contains(file.getFileName().toString())) {
        Files.delete(file);
      }
    }
    relist();
  }

  synchronized void relist() throws IOException {
    digests =
        files().stream()
            .map(it -> it.getFileName().toString())
            .filter(DIGEST.asMatchPredicate())
            .sorted()
            .limit(LISTED_MAX)
            .toList();
  }

  @Override
  public void close() throws IOException {
    for (Upload offer : offers) {
      forget(offer);
    }
  }

  private void forget(Upload offer) throws IOException {
    if (offers.remove(offer)) {
      offer.close();
    }
  }

  private void write(ApplicationJar jar) throws IOException {
    Folders.create(folder);
    if (Files.getFileStore(folder).getUsableSpace() < FREE_BYTES_PER_BYTE * jar.bytes()) {
      throw new IOException("its disk has no room for " + jar.label());
    }
    Path draft = folder.resolve("draft");
    try {
      jar.packInto(draft);
      Folders.sync(draft);
      Files.move(draft, folder.resolve(jar.jar().digest()), ATOMIC_MOVE);
      Folders.sync(folder);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private List<Path> files() throws IOException {
    return Files.exists(folder) ? Folders.list(folder) : List.of();
  }

  private ApplicationJar borrow(Jar jar, JarReport lender)
      throws IOException, InterruptedException {
    try (TemporaryFolder scratch = ApplicationJar.newFolder(config.data())) {
      Path bundle = scratch.path().resolve("bundle");
      try (OutputStream out = Files.newOutputStream(bundle)) {
        var address = new InetSocketAddress(lender.host(), lender.port());
        JarLoans.borrow(jar.digest(), address, config.security(), out, JarBundle.BYTES_MAX);
      }
      return ApplicationJar.unpack(bundle, jar, config.data());
    }
  }
}
