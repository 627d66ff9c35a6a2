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
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deployed jars that a node keeps in its data folder, and the way to those that it lacks. Every
 * call blocks. Only those that change it need the folder's lock.
 */
final class JarShelf {
  static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

  private static final Logger log = LoggerFactory.getLogger(JarShelf.class);

  /** A jar must leave room for the log. */
  private static final int FREE_BYTES_PER_BYTE = 3;

  private final NodeConfig config;
  private final Path folder;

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

  List<String> digests() throws IOException {
    return files().stream()
        .map(it -> it.getFileName().toString())
        .filter(DIGEST.asMatchPredicate())
        .sorted()
        .toList();
  }

  /** Returns a checked copy of a jar, from this disk or else from any of those nodes. */
  ApplicationJar obtain(Jar jar, List<JarReport> nodes) throws IOException, InterruptedException {
    String failure = "no running node has it";
    Optional<Path> own = fileOf(jar.digest());
    if (own.isPresent()) {
      try {
        return ApplicationJar.unpack(own.get(), jar, config.data());
      } catch (IOException damage) {
        log.warn("This node's copy of {} is unusable: {}", jar.label(), damage.getMessage());
        failure = String.valueOf(damage.getMessage());
      }
    }
    var lenders = new ArrayList<>(nodes);
    lenders.removeIf(
        it -> !it.lends().contains(jar.digest()) || it.self().node().equals(config.name().name()));
    Collections.shuffle(lenders);
    for (JarReport lender : lenders) {
      try {
        return borrow(jar, lender);
      } catch (IOException e) {
        failure = lender.self().node() + " did not give it: " + e.getMessage();
      }
    }
    throw new IOException("cannot get %s, since %s".formatted(jar.label(), failure));
  }

  /** It replaces any copy, which may be damaged. */
  synchronized void put(ApplicationJar jar) throws IOException {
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

  synchronized void keepOnly(Collection<String> digests) throws IOException {
    for (Path file : files()) {
      if (!digests.contains(file.getFileName().toString())) {
        Files.delete(file);
      }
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
