package dev.holdfast.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Roll;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminPortTest {
  private volatile Roll roll;

  @Test
  void theOtherNodesStandInForTheOneThatWasNamed() throws Exception {
    var failing = new AtomicBoolean();
    try (var named = new FakeAdminPort(path -> failing.get() ? Optional.empty() : answer(path));
        var other = new FakeAdminPort(this::answer)) {
      var node = new Roll.Entry("n1", other.address().getHostString(), other.address().getPort());
      roll = new Roll("ours", 1, List.of(node));
      AdminPort admin = named.admin();
      admin.nodesUp();

      failing.set(true);

      assertThat(admin.nodesUp()).isEqualTo(roll);
    }
  }

  @Test
  void alsoIfItIsCutOffFromThemAndTakesThemForDown() throws Exception {
    assertThat(nodesUpIfEachSees("n1", "n2 n3", "n2 n3")).containsExactly("n2", "n3");
  }

  @Test
  void orFromOnlyOneOfThem() throws Exception {
    assertThat(nodesUpIfEachSees("n1 n3", "n2 n3", "n1 n2 n3")).containsExactly("n1", "n2", "n3");
  }

  @Test
  void butANodeThatIsCutOffIsNotUpOnItsOwnWord() throws Exception {
    assertThat(nodesUpIfEachSees("n1 n3", "n2", "n1 n3")).containsExactly("n1", "n3");
  }

  @Test
  void norOnAnothersIfTheCommandCannotReachIt() throws Exception {
    assertThat(nodesUpIfEachSees("n1 n3", "", "n1 n2 n3")).containsExactly("n1", "n3");
  }

  @Test
  void andTheNamedNodeIsBelievedIfNoOtherAnswers() throws Exception {
    assertThat(nodesUpIfEachSees("n1", "", "")).containsExactly("n1");
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 403, 405})
  void theNextAddressIsAskedIfOneRefusesTheCommandItself(int status) throws Exception {
    try (var first = new FakeAdminPort(_ -> Optional.empty(), status);
        var second = new FakeAdminPort(this::answer)) {
      AdminPort admin = first.admin();
      admin.addresses = List.of(first.address(), second.address());

      assertThat(admin.health().shards()).isOne();
    }
  }

  @Test
  void anOrderThatTheClusterRefusesIsNotPutToAnotherNode() throws Exception {
    try (var first = new FakeAdminPort(_ -> Optional.empty(), 409);
        var second = new FakeAdminPort(this::answer)) {
      AdminPort admin = first.admin();
      admin.addresses = List.of(first.address(), second.address());

      assertThatIOException()
          .isThrownBy(() -> admin.order("PUT", "n1", "drain", ""))
          .withMessage("No.");
    }
  }

  @Test
  void anAnswerOfAnotherBuildIsNotBlamedOnAFlag() throws Exception {
    try (var port = new FakeAdminPort(_ -> Optional.of(Map.of("shards", 1)))) {
      assertThatIOException().isThrownBy(port.admin()::health).withMessageContaining("build");
    }
  }

  /** The flag names n1. */
  private List<String> nodesUpIfEachSees(String first, String second, String third)
      throws Exception {
    try (var n1 = seeing(first);
        var n2 = seeing(second);
        var n3 = seeing(third)) {
      roll = new Roll("ours", 1, List.of(entry("n1", n1), entry("n2", n2), entry("n3", n3)));
      return n1.admin().nodesUp().nodes().stream().map(Roll.Entry::name).toList();
    }
  }

  /** A node that sees nobody does not answer. */
  private FakeAdminPort seeing(String names) throws IOException {
    List<ClusterHealth.Node> nodes =
        Stream.of("n1", "n2", "n3")
            .map(it ->
                new ClusterHealth.Node(
                    it, names.contains(it), true, "default", "m", "active", 1, 0, 0))
            .toList();
    var health = new ClusterHealth(nodes, true, 1, 1, 0, List.of(), List.of(), List.of());
    return new FakeAdminPort(path ->
        names.isEmpty() ? Optional.empty() : Optional.of(path.equals("/nodes") ? roll : health));
  }

  private static Roll.Entry entry(String name, FakeAdminPort port) {
    return new Roll.Entry(name, port.address().getHostString(), port.address().getPort());
  }

  private Optional<?> answer(String path) {
    return Optional.of(path.equals("/nodes") ? roll : FakeAdminPort.health(true, "active", 1, 0));
  }
}
