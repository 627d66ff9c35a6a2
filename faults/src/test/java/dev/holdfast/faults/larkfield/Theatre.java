package dev.holdfast.faults.larkfield;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.PortBlock;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.http.Provider.Verdict;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** Larkfield on a real cluster, with a provider that declines "broke" and can put a show off. */
final class Theatre implements AutoCloseable {
  final List<Payment> payments = new CopyOnWriteArrayList<>();

  /** Shows whose charges get no 200 for now. */
  final Set<String> unanswered = ConcurrentHashMap.newKeySet();

  final Cluster cluster;

  private final PortBlock ports = PortBlock.reserve();
  private final Provider provider = new Provider(URI.create("http://127.0.0.1:" + ports.spare()));

  Theatre(Path folder) {
    provider.setListener(payments::add);
    provider.setPolicy((path, body) ->
        path.equals("/charges")
                && unanswered.stream().anyMatch(show -> body.contains('"' + show + '"'))
            ? Verdict.FAILURE
            : Verdict.of(path, !body.contains("\"broke\""), 0));
    var options = List.of("--nodes", "3", "--payments", provider.address().toString());
    cluster = Cluster.start(Cluster.checkout(), folder.resolve("cluster"), ports.base(), options);
  }

  @Override
  public void close() {
    cluster.close();
    cluster.discardData();
    provider.close();
    ports.close();
  }
}
