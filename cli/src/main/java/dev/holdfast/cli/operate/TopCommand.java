package dev.holdfast.cli.operate;

import dev.holdfast.server.admin.Activity;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "top",
    description =
        "Watch the cluster for half a second, and show its load, its gate waits and its hottest"
            + " objects.")
public final class TopCommand implements Callable<Integer> {
  @Mixin AdminPort admin;

  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Activity now = admin.get("/activity", Activity.class);
    var nodes =
        new Table(
            "NODE",
            "TURNS/S",
            "REFUSED/S",
            "GATE P50 MS",
            "GATE P99 MS",
            "OBJECTS",
            "PENDING CALLS");
    now.nodes().forEach((name, load) -> add(nodes, name, load));
    add(nodes, "(all)", now.total());
    var hottest = new Table("OBJECT", "OWNER", "TURNS/S");
    now.hottest().forEach(it -> hottest.row(it.object(), it.owner(), it.turnsPerSecond()));
    report.result(
        now,
        nodes
            + "\n"
            + (now.hottest().isEmpty() ? "No object is busy.\n" : hottest)
            + StatusText.silent(now.silent()));
    return 0;
  }

  private static void add(Table table, String name, Activity.Load load) {
    table.row(
        name,
        load.turnsPerSecond(),
        load.refusedPerSecond(),
        load.gateWaitP50Millis(),
        load.gateWaitP99Millis(),
        load.objects(),
        load.pendingCalls());
  }
}
