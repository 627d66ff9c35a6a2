package dev.holdfast.faults;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.cluster.PortBlock;
import dev.holdfast.faults.cluster.Shim;
import dev.holdfast.faults.history.History;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.http.Provider;
import dev.holdfast.faults.load.Load;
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
  private final Application application;
  private final Scene scene;
  private final Nemesis nemesis;

  /**
   * Starts it all, in a new folder.
   *
   * @param checkout whose {@code ./holdfast cluster} to run
   * @param options for that command
   */
  public Rig(
      Path checkout,
      Path folder,
      List<String> options,
      Application application,
      Nemesis.Plan plan) {
    history = new History(folder.resolve("record"));
    this.application = application;
    try {
      var recorder = new Recorder(history);
      closers.push(recorder::close);
      PortBlock ports = PortBlock.reserve();
      closers.push(ports::close);
      var provider = new Provider(URI.create("http://127.0.0.1:" + ports.spare()));
      closers.push(provider::close);
      var command = new ArrayList<>(options);
      Path home = folder.resolve("cluster");
      command.addAll(application.clusterOptions(provider.address(), home));
      Cluster cluster = Cluster.start(checkout, home, ports.base(), command);
      closers.push(cluster::close);
      Shim shim =
          plan.harms().stream().anyMatch(it -> it.needsShim()) ? cluster.installShim() : null;
      Load load = application.startLoad(cluster, provider, recorder);
      closers.push(load::close);
      closers.push(new EpochWatch(cluster, load, recorder)::close);
      scene = new Scene(cluster, shim, provider, load, recorder);
      nemesis = new Nemesis(scene, plan);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  public Nemesis nemesis() {
    return nemesis;
  }

  public Load load() {
    return scene.load();
  }

  /**
   * Upgrades nodes, one at a time, until this share of them runs the application's next jar. It
   * does nothing if there is no such jar, and returns whether the cluster recovered.
   */
  public boolean upgrade(double share) {
    List<Node> nodes = scene.cluster().nodes();
    long wanted = (long) Math.clamp(share * nodes.size(), 0, nodes.size());
    return application.nextJar().stream()
        .allMatch(jar ->
            nodes.stream()
                .limit(wanted)
                .filter(node -> !node.hasApplication(jar))
                .allMatch(node -> nemesis.upgrade(node, jar)));
  }

  /**
   * Takes every node back to an earlier jar, in turn, and returns whether the cluster recovered.
   */
  public boolean rollBackTo(Path jar) {
    return nemesis.rollBack(jar);
  }

  /** Takes an upgrade back and makes it again, if there was one, and returns the same. */
  boolean rollBackAndUpgrade() {
    return !(application instanceof Application.Notebooks notebooks && notebooks.upgraded())
        || (rollBackTo(notebooks.firstJar()) && upgrade(1));
  }

  /** Audits the cluster, stops it, and judges the record. Disks are kept only as evidence. */
  public Report finish() {
    scene.load().finish();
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
