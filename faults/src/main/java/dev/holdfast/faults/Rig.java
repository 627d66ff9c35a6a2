package dev.holdfast.faults;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.PortBlock;
import dev.holdfast.faults.cluster.Shim;
import dev.holdfast.faults.history.History;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.load.Door;
import dev.holdfast.faults.load.Workload;
import dev.holdfast.faults.nemesis.Nemesis;
import dev.holdfast.faults.nemesis.Scene;
import dev.holdfast.faults.report.Report;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** One cluster on this machine under recorded load, with a nemesis ready to strike it. */
public final class Rig implements AutoCloseable {
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final History history;
  private final Scene scene;
  private final Nemesis nemesis;

  /**
   * Starts it all, in a new folder.
   *
   * @param checkout whose {@code ./holdfast cluster} to run
   * @param options for that command
   */
  public Rig(
      Path checkout, Path folder, List<String> options, Workload.Size size, Nemesis.Plan plan) {
    history = new History(folder.resolve("record"));
    try {
      var recorder = new Recorder(history);
      closers.push(recorder::close);
      PortBlock ports = PortBlock.reserve();
      closers.push(ports::close);
      var provider = new Provider(URI.create("http://127.0.0.1:" + ports.spare()));
      closers.push(provider::close);
      var command = new ArrayList<>(options);
      command.addAll(List.of("--payments", provider.address().toString()));
      Cluster cluster = Cluster.start(checkout, folder.resolve("cluster"), ports.base(), command);
      closers.push(cluster::close);
      Shim shim =
          plan.harms().stream().anyMatch(it -> it.needsShim()) ? cluster.installShim() : null;
      List<Door> doors =
          cluster.nodes().stream()
              .map(node -> new Door(node.name(), node.http().address(), node.http().trust()))
              .toList();
      var workload = new Workload(size, doors, provider, recorder);
      closers.push(workload::close);
      scene = new Scene(cluster, shim, provider, workload, recorder);
      nemesis = new Nemesis(scene, plan);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public Nemesis nemesis() {
    return nemesis;
  }

  public Workload workload() {
    return scene.workload();
  }

  /** Audits the cluster, stops it, and judges the record. Disks are kept only as evidence. */
  public Report finish() {
    scene.workload().finish();
    close();
    Report report = Report.of(history);
    if (report.broken().isEmpty()) {
      scene.cluster().discardData();
    }
    return report;
  }

  @Override
  public void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }
}
