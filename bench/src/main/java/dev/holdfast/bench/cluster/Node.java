package dev.holdfast.bench.cluster;

import dev.holdfast.bench.wire.Web;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A node. Its pid is 0 unless it runs on this machine. */
public record Node(String name, long pid, URI http, @Nullable URI admin, List<String> command) {
  Node withPid(long newPid) {
    return new Node(name, newPid, http, admin, command);
  }

  Optional<String> ask(String adminPath) throws InterruptedException {
    return admin == null ? Optional.empty() : Web.text(admin, adminPath);
  }
}
