package dev.holdfast.bench;

import dev.holdfast.bench.cluster.BusyHost;
import dev.holdfast.bench.cluster.Events;
import dev.holdfast.bench.cluster.Monitor;
import dev.holdfast.bench.cluster.Node;
import dev.holdfast.bench.cluster.Target;
import dev.holdfast.bench.plan.Dates;
import dev.holdfast.bench.plan.Plan;
import dev.holdfast.bench.plan.ShowNames;
import dev.holdfast.bench.report.Progress;
import dev.holdfast.bench.report.Report;
import dev.holdfast.bench.report.Results;
import dev.holdfast.bench.team.Briefing;
import dev.holdfast.bench.team.Hub;
import dev.holdfast.bench.team.Team;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Supplier;

/** Runs a workload as one of its workers. Unless told otherwise there is just one, the first. */
final class Worker {
  private static final String BROKEN_OFF = "a process of this run has failed, so it was broken off";

  private final Workload workload;
  private final RunOptions options;
  private final List<String> flags;

  Worker(Workload workload, List<String> flags) {
    this.workload = workload;
    this.options = workload.run;
    this.flags = flags;
  }

  int run() throws IOException, InterruptedException {
    workload.target.adoptTrust();
    if (!options.parts.contains(Role.BUYERS)) return runApart();
    return options.worker == 0 ? runFirst() : runOther();
  }

  private int runFirst() throws IOException, InterruptedException {
    var draft = workload.checkedPlan(workload.target.nodesExpected(workload.defaultNodes()));
    var out = options.outFolder(draft.workload());
    Results results;
    try (var target =
        workload.target.open(
            workload.defaultNodes(), options, draft.payments(), workload.protocol(draft), out)) {
      results = conduct(target, workload.checkedPlan(target.nodes().size()));
    } catch (Conductor.GoalMissedException e) {
      System.out.println(e.getMessage());
      return e.exitCode;
    }
    Report.keepWrongs(results.findings(), out);
    return Report.publish(results.toJson(), out);
  }

  private Results conduct(Target target, Plan plan) throws IOException, InterruptedException {
    var urls = target.nodes().stream().map(Node::http).toList();
    var fresh = "bench-" + Long.toString(System.currentTimeMillis(), 36) + "-";
    var names = new ShowNames(options.names == null ? fresh : options.names);
    if (plan.hot().rate() > 0) System.out.println("The hot show is " + names.of(Plan.HOT_SHOW));
    else System.out.println("The busiest show is " + names.of(1));
    var admins = new HashMap<URI, URI>();
    for (var node : target.nodes()) if (node.admin() != null) admins.put(node.http(), node.admin());
    var briefing = new Briefing(names.prefix(), urls, admins, workload.describe(plan));
    var progress = new Progress(plan);
    int processes = plan.workers() * (1 + Role.allFor(plan).size());
    try (var busyHost = options.busyHost ? BusyHost.start(options.busyHostShare) : null;
        var hub = new Hub(options.hubAddress(), processes, briefing, progress::add);
        var team = new Team(hub.address(), -1, Thread.currentThread()::interrupt)) {
      var children = startChildren(plan, hub.address());
      var monitor =
          new Monitor(target, children.stream().map(Process::pid).toList(), plan.totalSeconds());
      var dates = new Dates(plan);
      Supplier<String> onSale = () -> names.of(dates.showAt(team.clock().micros()));
      var events = new Events(target, workload.target.events(), workload.target.overlap, onSale);
      var conductor = new Conductor(plan, team, progress, monitor, events, workload.stopsOnMiss());
      play(conductor, team, plan, children);
      hub.awaitGoodbyes();
      var remarks = new ArrayList<>(workload.remarks(plan));
      if (busyHost != null)
        remarks.add("a busy host took " + Math.round(100 * busyHost.shareTaken()) + "%");
      return new Results(
          plan,
          urls.size(),
          flags,
          progress.total(),
          monitor.seconds(),
          events.outcomes(),
          remarks);
    }
  }

  private int runOther() throws IOException, InterruptedException {
    try (var team = new Team(options.hubAddress(), -1, Thread.currentThread()::interrupt)) {
      var plan = workload.setup(team).plan();
      play(new Part() {}, team, plan, startChildren(plan, options.hubAddress()));
      System.out.println(
          "Worker " + options.worker + " is done. The first worker has the results.");
      return 0;
    }
  }

  /** The worker's own place in the team goes with its buyers. */
  private int runApart() throws IOException {
    var target = workload.target;
    int nodes =
        target.urls == null ? target.nodesExpected(workload.defaultNodes()) : target.urls.size();
    var children = startChildren(workload.checkedPlan(nodes), options.hubAddress());
    try {
      for (var child : children) {
        if (child.waitFor() != 0) throw new IOException(BROKEN_OFF);
      }
      return 0;
    } catch (InterruptedException e) {
      throw new IOException(BROKEN_OFF, e);
    } finally {
      children.forEach(Process::destroyForcibly);
    }
  }

  private List<Process> startChildren(Plan plan, InetSocketAddress hub) throws IOException {
    var children = Child.startAll(plan, options.parts, hub, flags);
    var worker = Thread.currentThread();
    // One that fails before it has reached the hub would otherwise be waited for without end.
    for (var child : children) {
      child
          .onExit()
          .thenRun(() -> {
            if (child.exitValue() != 0) worker.interrupt();
          });
    }
    return children;
  }

  private static void play(Part part, Team team, Plan plan, List<Process> children)
      throws IOException {
    try {
      part.play(team, plan);
      for (var child : children) child.waitFor();
    } catch (InterruptedException e) {
      throw new IOException(BROKEN_OFF, e);
    } finally {
      children.forEach(Process::destroyForcibly);
    }
  }
}
