package dev.holdfast.server.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.host.thread.Errands;
import dev.holdfast.replication.wire.MalformedException;
import dev.holdfast.server.link.Packet.Kind;
import dev.holdfast.server.loop.Loop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the history of {@link Jars} from peer to peer, since their writes travel that way too. It
 * saves one at a time, off the loop. Use it on the loop.
 */
final class Histories {
  private static final Logger log = LoggerFactory.getLogger(Histories.class);

  private final Loop loop;
  private final Jars jars;
  private final Set<PeerConnection> waiting = new LinkedHashSet<>();
  private boolean isSaving;

  Histories(Loop loop, Jars jars) {
    this.loop = loop;
    this.jars = jars;
  }

  Jars.History saved() {
    return jars.saved().get();
  }

  static Packet packetOf(Jars.History history) {
    var frames = new ArrayList<>(List.of(history.encoded()));
    history.jars().forEach(jar -> frames.add(jar.getBytes(UTF_8)));
    return new Packet(Kind.HISTORY, frames);
  }

  boolean hasSaved(Packet history) {
    return history.frames().stream()
        .skip(1)
        .allMatch(jar -> jars.isRemembered().test(new String(jar, UTF_8)));
  }

  /** Resumes the connection after the present save, which may be of another peer's history. */
  void save(Packet history, PeerConnection from) {
    waiting.add(from);
    if (!isSaving) {
      isSaving = true;
      Errands.start(
          "history",
          () -> {
            try {
              jars.saver().save(history.frames().getFirst());
            } catch (IOException | MalformedException e) {
              log.warn("Could not save a peer's history of jars", e);
            } finally {
              loop.execute(() -> onTried(history, from));
            }
          });
    }
  }

  void forget(PeerConnection connection) {
    waiting.remove(connection);
  }

  private void onTried(Packet history, PeerConnection from) {
    isSaving = false;
    if (!hasSaved(history)) {
      from.drop();
    }
    List<PeerConnection> resumed = List.copyOf(waiting);
    waiting.clear();
    resumed.forEach(PeerConnection::resume);
  }
}
