package dev.holdfast.coordinator;

import dev.holdfast.coordinator.ensemble.TestEnsemble;
import dev.holdfast.host.security.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real ZooKeeper server, a relay in front of it, and the nodes that a test joins to it. */
@Timeout(120)
abstract class CoordinatorFixture {
  private final List<TestNode> nodes = new CopyOnWriteArrayList<>();
  TestEnsemble ensemble;
  Relay relay;

  @BeforeEach
  void startEnsemble(@TempDir Path folder) throws Exception {
    ensemble = new TestEnsemble(folder, 1);
    relay = new Relay(ensemble.clientPort(1));
  }

  @AfterEach
  void stopAll() throws Exception {
    nodes.parallelStream().forEach(TestNode::close);
    relay.close();
    ensemble.close();
  }

  ClusterSettings initialise(int shards, int firstNodes) throws Exception {
    return Founding.initialise(
        ensemble.connectString(),
        Security.OFF,
        ClusterSettings.ofNewCluster(shards, 3, firstNodes));
  }

  /** Makes a cluster of nodes n0, n1 and so on. */
  List<TestNode> form(int shards, int firstNodes) throws Exception {
    initialise(shards, firstNodes);
    return joinAll(ensemble.connectString(), firstNodes);
  }

  List<TestNode> joinAll(String servers, int count) throws Exception {
    var joining =
        IntStream.range(0, count).mapToObj(i -> meanwhile(() -> join(servers, "n" + i))).toList();
    for (Future<TestNode> node : joining) {
      node.get();
    }
    return joining.stream().map(Future::resultNow).toList();
  }

  TestNode join(String name) throws Exception {
    return join(ensemble.connectString(), name);
  }

  TestNode join(String servers, String name) throws Exception {
    return join(servers, TestNode.applicant(name, 0, Set.of()));
  }

  TestNode join(String servers, Applicant applicant) throws Exception {
    var node = new TestNode(servers, applicant);
    nodes.add(node);
    return node;
  }

  static <T> Future<T> meanwhile(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }

  static ConditionFactory eventually() {
    return Awaitility.await().pollInterval(Duration.ofMillis(20)).atMost(Duration.ofSeconds(60));
  }

  static void staysUndone(Future<?> future) {
    Awaitility.await().during(Duration.ofSeconds(2)).until(() -> !future.isDone());
  }
}
