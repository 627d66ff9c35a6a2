package dev.holdfast.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.holdfast.faults.cluster.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Each workload, small, on a real cluster. Only the answers count here, never the times. */
@Timeout(600)
class BenchIT {
  private static final int PORTS = 64;

  @TempDir Path folder;

  private final List<Process> processes = new ArrayList<>();
  @AutoClose private final PortBlock ports = PortBlock.reserve();
  private final int basePort = ports.base();

  @AfterEach
  void stop() throws InterruptedException {
    for (var process : processes) {
      process.destroy();
      process.waitFor();
    }
  }

  @Test
  void anOnsaleIsRightThroughTheDeathOfItsOwner() throws Exception {
    var result =
        run(
            "onsale --rate 300 --seats 50000 --watchers 30 --other-shows 20 --other-rate 50"
                + " --warmup 1s --duration 4s --at 1s:kill-owner --outage 1s");
    assertThat(result.at("/counts/watchers").asInt()).isEqualTo(30);
    assertThat(result.at("/counts/holds declined").asInt()).isPositive();
    assertThat(result.at("/measured/hot/holdToWatcherMs/count").asLong())
        .isEqualTo(30 * result.at("/measured/hot/granted").asLong());
    assertThat(result.at("/events/0/fullStrengthAfterSeconds").asDouble()).isGreaterThan(1);
  }

  @Test
  void aSaleIsRightThroughFaultsAndAcrossDates() throws Exception {
    var result =
        run(
            "sale --rate 300 --seats 4000 --watchers 30 --churn 3 --slow-watchers 0.2 --other-shows"
                + " 20 --other-rate 20 --accounts 200 --double-clicks 0.1 --abandoned 0.02"
                + " --hold-time 2s --duration 10s --outage 1s --at 1s:pause-follower --at"
                + " 2s:surge=2x --at 3s:provider-down --at 4s:wipe-follower");

    assertThat(result.at("/counts/dates").asInt()).isGreaterThan(1);
    assertThat(
            List.of(
                "tickets",
                "holds expired",
                "holds released",
                "double clicks compared",
                "watchers that joined during the run"))
        .allMatch(count -> result.path("counts").path(count).asInt() > 0);
    assertThat(result.at("/measured/hot/taken").asInt()).isPositive();
    assertThat(result.at("/measured/office/waitMs/count").asInt()).isPositive();
    assertThat(result.path("events"))
        .hasSize(4)
        .allMatch(event -> event.has("fullStrengthAfterSeconds"));
  }

  @Test
  void aCrowdsReadsAreRightThroughTheDeathOfTheOwner() throws Exception {
    var result =
        run(
            "sale --rate 200 --crowd 2000 --seats 20001 --watchers 0 --other-rate 0 --accounts 200"
                + " --duration 5s --outage 1s --at 1s:kill-owner");

    long reads = result.at("/measured/crowd/waitMs/count").asLong();
    assertThat(reads).isGreaterThan(9000);
    assertThat(result.at("/counts/facts audited").asLong()).isGreaterThan(reads);
  }

  @Test
  void aRushIsRight() throws Exception {
    var result =
        run("rush --rate 500 --seats 600 --watchers 5 --duration 4s --provider-protocol http");
    assertThat(result.at("/measured/hot/taken").asInt()).isPositive();
    assertThat(result.at("/counts/holds paid").asInt()).isPositive();
  }

  @Test
  void aFilledFleetIsRightUnderTwoWorkers() throws Exception {
    var flags =
        "fleet --objects-per-node 20 --writes-per-node 100 --object-kb 3 --hot-rate 100 --watchers"
            + " 4 --warmup 1s --duration 2s --route owner --workers 2 --first 127.0.0.1:"
            + (basePort + PORTS - 1);
    var second = start(flags + " --worker 1", "second.log");
    var result = run(flags);
    assertThat(second.waitFor()).isZero();
    assertThat(result.at("/counts/shows audited").asInt()).isGreaterThan(55);
    assertThat(result.at("/measured/others/duePerSecond").asDouble()).isCloseTo(150, within(40.0));
  }

  @Test
  void aWorkersProviderAndWatchersMayRunApartFromItsBuyers() throws Exception {
    var flags =
        "rush --rate 200 --seats 600 --watchers 5 --duration 2s --first 127.0.0.1:"
            + (basePort + PORTS - 1);
    var apart = start(flags + " --parts provider,watchers", "second.log");
    var result = run(flags + " --parts buyers");
    assertThat(apart.waitFor()).isZero();
    assertThat(result.at("/counts/holds paid").asInt()).isPositive();
    assertThat(result.at("/measured/hot/holdToWatcherMs/count").asLong()).isPositive();
    assertThat(result.path("counts").propertyNames())
        .anyMatch(it -> it.startsWith("holds expired in "));
  }

  @Test
  void holdsAloneAreRight() throws Exception {
    var result = run("holds --rate 300 --warmup 1s --duration 2s");
    assertThat(result.at("/counts/holds held").asInt()).isGreaterThan(600);
    assertThat(result.at("/measured/gateWaitMs").has("p99")).isTrue();
    assertThat(result.at("/measured/writesPerSync").asDouble()).isPositive();
  }

  private JsonNode run(String flags) throws IOException, InterruptedException {
    int exitCode = start(flags, "first.log").waitFor();
    var output = Files.readString(folder.resolve("first.log"));
    assertThat(exitCode).as(output).isZero();
    assertThat(output.strip()).endsWith("every answer right");
    assertThat(folder.resolve("data")).isEmptyDirectory();
    assertThat(folder.resolve("chart.svg")).isNotEmptyFile();
    return JsonMapper.shared().readTree(folder.resolve("result.json"));
  }

  private Process start(String flags, String log) throws IOException {
    var command =
        new ArrayList<>(List.of(System.getProperty("holdfast.root") + "/holdfast", "bench"));
    command.addAll(List.of(flags.split(" ")));
    command.addAll(List.of("--nodes", "3", "--base-port", Integer.toString(basePort)));
    command.addAll(List.of("--dir", folder.resolve("data").toString(), "--out", folder.toString()));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    processes.add(builder.redirectOutput(folder.resolve(log).toFile()).start());
    return processes.getLast();
  }
}
