package dev.holdfast.server.node;

import static java.util.Objects.requireNonNull;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.Deployment.Stage;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.coordinator.JarReport;
import dev.holdfast.host.release.Build;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.server.disk.DeploymentFile.Note;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The real record and the real choice of jars, in nodes that load nothing and take no time. */
final class DeployModel {
  final List<Node> nodes;
  final boolean keepsRestarts;
  Deployment record = Deployment.NONE;

  /** Is given the record as it was before each change. */
  Consumer<Deployment> onChange = _ -> {};

  DeployModel(int size, Jar app, boolean keepsRestarts) {
    this.keepsRestarts = keepsRestarts;
    nodes = IntStream.range(0, size).mapToObj(it -> new Node("n" + it, app)).toList();
  }

  List<JarReport> reports() {
    return nodes.stream()
        .filter(it -> it.isConnected)
        .map(it -> it.report)
        .filter(Objects::nonNull)
        .toList();
  }

  Survey survey() {
    return new Survey(record, reports(), List.of());
  }

  void change(Deployment next) {
    Deployment before = record;
    record = next;
    onChange.accept(before);
  }

  /** What is left of a record that has been on a node's disk. */
  static Deployment stored(Deployment whole) {
    var out = new Encoder();
    whole.write(out);
    return Deployment.read(new Decoder(out.toBytes()));
  }

  final class Node {
    final String name;
    Jar app;
    Optional<Note> disk = Optional.empty();
    boolean isConnected = true;
    @Nullable Jar runs;
    @Nullable JarReport report;
    private JarChoice choice;
    private Note note;
    private long run;
    private long attempt;
    private int stagesDone;
    private String problem = "";

    Node(String name, Jar app) {
      this.name = name;
      this.app = app;
      choice = new JarChoice(name, app);
      note = new Note(Deployment.NONE, app.digest(), false);
    }

    boolean isUp() {
      return runs != null;
    }

    Deployment known() {
      return note.deployment();
    }

    /** Returns the jar that it would start on, or nothing if it must wait. */
    Optional<Jar> choose() {
      choice = new JarChoice(name, app);
      note = choice.atStart(disk, survey(), Build.FORMAT_WITH_RESTARTS - (keepsRestarts ? 0 : 1));
      if (choice.wouldJumpTheTrial(note)) {
        change(record.advance(reports()));
        return Optional.empty();
      }
      return Optional.of(choice.home(note));
    }

    void start() {
      runs = choice.home(note);
      run++;
      attempt = -1;
      learn(note.deployment());
    }

    void stop() {
      runs = null;
      report = null;
    }

    void deploy(Jar jar) {
      Jar home = choice.home(choice.after(note, record, note::ownDigest));
      change(record.deploy(jar, home, new Run(name, run), reports()));
    }

    void rollBack() {
      change(record.rollBack(new Run(name, run), reports()));
    }

    /** One round of a deployer, in which whatever it does with a trial's jar may fail. */
    void step(boolean fails) {
      if (isConnected) {
        learn(record);
      }
      Trial trial = known().trial();
      long id = trial != null ? trial.id() : known().settledId();
      if (id != attempt) {
        attempt = id;
        stagesDone = 0;
        problem = "";
        runs = choice.home(note);
      }
      var self = new Run(name, run);
      if (trial != null && problem.isEmpty() && stagesDone < trial.stagesDueOf(self)) {
        problem = fails ? "it fails" : "";
        stagesDone += fails ? 0 : 1;
        runs = stagesDone > Stage.FIRST.ordinal() ? trial.jar() : runs;
      }
      if (trial == null || !problem.isEmpty()) {
        runs = choice.home(note);
        problem = trial == null ? "" : problem;
      }
      if (isConnected) {
        report =
            new JarReport(
                self,
                "",
                0,
                List.of(),
                requireNonNull(runs),
                note.prefersOwn(),
                attempt,
                stagesDone,
                problem,
                List.of(),
                false);
        change(record.advance(reports()));
      }
    }

    private void learn(Deployment heard) {
      note = choice.after(note, heard, () -> app.digest());
      if (known().revision() > 0) {
        disk = Optional.of(new Note(stored(known()), note.ownDigest(), note.prefersOwn()));
      }
      if (keepsRestarts && !choice.isOrderSaved(note)) {
        List<String> members = nodes.stream().map(it -> it.name).toList();
        change(record.restarted(name, choice.order(note), known().settledId(), members));
      }
    }
  }
}
