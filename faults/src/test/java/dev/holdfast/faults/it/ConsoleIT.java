package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.Json;
import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.unruly.Unruly;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;

/** What an operator sees of a real cluster with TLS: the console, commands, metrics and logs. */
@Timeout(600)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConsoleIT {
  @AutoClose private static Chromium browser;
  @AutoClose private static Site site;
  private static Node door;
  private static Path tls;

  @BeforeAll
  static void open(@TempDir Path bucket) throws IOException {
    browser = new Chromium();
    site =
        new Site(
            "console",
            "--nodes=3",
            "--shards=6",
            "--tls",
            // Only a node that has a backup reports on it.
            "--backup=" + bucket,
            "--app=" + Jars.of(Unruly.class),
            "--node-option=--log-format=json");
    door = site.node(0);
    tls = site.cluster.folder().resolve("tls");
  }

  @BeforeEach
  void restore() {
    site.restore();
  }

  @Test
  @Order(Integer.MAX_VALUE) // It kills a node, which the other tests need.
  void theConsoleShowsTheWholeClusterAndRetriesAParkedMessage() throws Exception {
    String hot = padNotOwnedBy(door);
    String poisoned = padNotOwnedBy(door);
    post("/pads/sender/send/" + poisoned + "/poison");
    browser.driver.get(door.admin().address() + "/");
    browser.awaitText("#verdict", "This cluster needs its admin token.");
    browser.element("#token").sendKeys(Files.readString(tls.resolve("admin.token")).strip());
    browser.element("#login button").click();
    browser.awaitText("#verdict", "All 6 shards at full strength.");
    browser.awaitText("#repair", "Nothing to repair.");

    try (var traffic = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          traffic.scheduleWithFixedDelay(
              () -> post("/pads/" + hot + "/notes/n"), 0, 5, TimeUnit.MILLISECONDS);
      browser.awaitText("#hottest td", "pad/" + hot);
      Site.await(
          "it shows a gate wait", () -> browser.element("#p99").getText().matches("≤ [0-9.,]+ ms"));
      assertThat(command("top")).containsPattern("pad/" + hot + " +n[23] +[0-9]+\n");
    }

    browser.awaitText("#parked td", "pad/" + poisoned);
    assertThat(command("parked"))
        .containsPattern("pad/" + poisoned + " +message from pad/sender .* poisoned");
    post("/pads/" + poisoned + "/notes/antidote");
    browser.element("#parked button").click();
    browser.awaitText("#parked-note", "Nothing is parked.");

    site.node(2).kill();
    browser.awaitText("#nodes tr.shut td", "n3");
    browser.awaitText("#verdict", "Serving, with 6 shards short of a copy.");
    browser.awaitText("#repair", "Repair: 0 of 6 done, 0 being copied.");
    assertThat(browser.driver.findElements(By.cssSelector("#shards .short"))).hasSize(6);
    assertThat(command("inspect", "pad/" + hot))
        .containsPattern("n3 +follower +silent")
        .contains("They lack their copy on n3");
    assertThat(Json.parse(command("inspect", "0", "--json")).at("/trouble/nodes/0").asString())
        .isEqualTo("n3");

    site.node(2).start();
    browser.awaitText("#repair", "Nothing to repair.");
  }

  @Test
  void nodesFindThatTheyShareAMachineAndStatusSaysSo() {
    assertThat(door.askAdmin("/cluster").body())
        .containsOnlyOnce("\"kind\":\"machine\"")
        .doesNotContain("\"kind\":\"zone\"");
    Site.await(
        "an owner counts its shards",
        () ->
            site.cluster.nodes().stream()
                .map(node -> node.askAdmin("/metrics").body())
                .anyMatch(
                    Pattern.compile("(?m)^holdfast_shards_with_majority_on_one_machine [1-6]")
                        .asPredicate()));
  }

  @Test
  void everyAlertIsOnMetricsThatExistAndHasItsSectionInTheRunbook() {
    String rules = read(Cluster.checkout().resolve("deploy/alerts.yml"));
    String runbook = read(Cluster.checkout().resolve("docs/runbook.md"));
    String scrape = door.askAdmin("/metrics").body();
    String metric = "\\b((?:holdfast|process|jvm)_\\w+(?:\\{le=\"[^\"]*\"})?)";

    assertThat(all(metric, rules + runbook))
        .hasSizeGreaterThan(20)
        .allSatisfy(
            name -> assertThat(scrape).containsPattern("(?m)^" + Pattern.quote(name) + "[ {]"));
    List<String> alerts = all("- alert: (\\w+)", rules);
    assertThat(all("(?m)^## (.*)", runbook)).isEqualTo(alerts);
    assertThat(all("runbook.md#(\\w+)", rules))
        .isEqualTo(alerts.stream().map(it -> it.toLowerCase(Locale.ROOT)).toList());
  }

  @Test
  void aTurnThatThrowsIsLoggedAsJsonWithTheClientsTraceAtItsOwner() throws Exception {
    String trace = "0123456789abcdef0123456789abcdef";
    String pad = padNotOwnedBy(door);
    Node owner = site.cluster.placement("pad", pad).owner();

    browser.driver.get(door.http().address() + "/pads/" + pad);
    browser.driver.executeScript(
        "fetch(location + '/throw/exception', {method: 'POST', headers: {traceparent:"
            + " arguments[0]}})",
        "00-" + trace + "-00000000000000aa-01");

    Site.await("it is logged", () -> linesOf(owner).stream().anyMatch(it -> it.contains(trace)));
    assertThat(linesOf(owner))
        .map(Json::parse)
        .anySatisfy(line -> {
          assertThat(line.path("trace_id").asString()).isEqualTo(trace);
          assertThat(line.path("object").asString()).isEqualTo("pad/" + pad);
          assertThat(line.path("node").asString()).isEqualTo(owner.name());
          assertThat(line.path("exception").asString()).contains("Pad.writeAndThrow");
        });
  }

  private static String command(String... arguments) {
    return new Operator(door)
        .expect(
            0,
            Stream.concat(Stream.of(arguments), Stream.of("--tls=" + tls)).toArray(String[]::new));
  }

  private static void post(String path) {
    assertThat(
            Site.insist(door, Call.of("POST", path, "{\"text\":\"\"}").withKey(site.newName()))
                .status())
        .isIn(201, 204);
  }

  private static String padNotOwnedBy(Node node) {
    return Stream.generate(site::newName)
        .limit(100)
        .filter(id -> site.cluster.placement("pad", id).owner() != node)
        .findFirst()
        .orElseThrow();
  }

  private static List<String> all(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(it -> it.group(1)).toList();
  }

  /** Of its first run, and of any later one. */
  private static List<String> linesOf(Node node) {
    Path first = site.cluster.folder().resolve("logs").resolve(node.name() + ".log");
    return Stream.of(first, node.log())
        .filter(Files::exists)
        .flatMap(it -> read(it).lines())
        .toList();
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
