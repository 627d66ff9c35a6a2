package dev.holdfast.coordinator;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Which jar a cluster's nodes are to run, and the rules by which a deploy moves on. Any node may
 * apply those, so a deploy needs neither its command nor any one node to end.
 *
 * @param revision rises with each change
 * @param settled the last deploy that came to its end, or the return from one that was undone
 * @param trial the one that is under way
 * @param stop why the latest one did not come to its end
 */
public record Deployment(
    long revision, @Nullable Settled settled, @Nullable Trial trial, @Nullable Stop stop) {
  /** That of a cluster whose nodes all run their own {@code --app}. */
  public static final Deployment NONE = new Deployment(0, null, null, null);

  private static final int NODES_PER_FIRST = 10;
  private static final int FIRST_MAX = 5;

  /** A jar with its libraries, by its file's name and the digest of its contents. */
  public record Jar(String name, String digest) {
    /** How operators tell one jar from another. */
    public String label() {
      return name + " " + digest.substring(0, 8);
    }

    public boolean isSameAs(@Nullable Jar other) {
      return other != null && digest.equals(other.digest);
    }

    static Jar read(Decoder in) {
      return new Jar(in.text(), in.text());
    }

    void write(Encoder out) {
      out.text(name).text(digest);
    }
  }

  /** One start of a node. */
  public record Run(String node, long run) {
    static Run read(Decoder in) {
      return new Run(in.text(), in.number());
    }

    void write(Encoder out) {
      out.text(node).number(run);
    }
  }

  /** The steps of a deploy, in order. Stored by position. */
  public enum Stage {
    /** The first nodes load the jar and check it. */
    CHECK,
    /** All do, and rehearse it. */
    WARM,
    /** The first nodes run it, and watch their turns. */
    FIRST,
    /** All do. */
    ALL
  }

  /**
   * @param id the revision at which it began
   * @param replaces what a later rollback goes back to
   * @param isRollback such a deploy is not tried on the first nodes, and no failing turn stops it
   */
  public record Trial(
      long id, Jar jar, @Nullable Jar replaces, boolean isRollback, List<Run> first, Stage stage) {
    /** Returns how many stages a node must have finished before the deploy moves on. */
    public int stagesDueOf(Run node) {
      boolean waits = !first.contains(node) && (stage == Stage.CHECK || stage == Stage.FIRST);
      return stage.ordinal() + (waits ? 0 : 1);
    }

    static Trial read(Decoder in) {
      return new Trial(
          in.number(),
          Jar.read(in),
          readIfAny(in, Jar::read),
          in.flag(),
          in.list(Run::read),
          in.choice(Stage.values()));
    }

    void write(Encoder out) {
      jar.write(out.number(id));
      writeIfAny(replaces, out, Jar::write);
      out.flag(isRollback).list(first, Run::write).choice(stage);
    }
  }

  /** The fields are those of its {@link Trial}. */
  public record Settled(long id, Jar jar, @Nullable Jar replaces, boolean isRollback) {
    static Settled read(Decoder in) {
      return new Settled(in.number(), Jar.read(in), readIfAny(in, Jar::read), in.flag());
    }

    void write(Encoder out) {
      jar.write(out.number(id));
      writeIfAny(replaces, out, Jar::write);
      out.flag(isRollback);
    }
  }

  /** {@code isRollback} says that an operator has asked for it. */
  public record Stop(long id, Jar jar, String why, boolean isRollback) {
    static Stop read(Decoder in) {
      return new Stop(in.number(), Jar.read(in), in.text(), in.flag());
    }

    void write(Encoder out) {
      jar.write(out.number(id));
      out.text(why).flag(isRollback);
    }
  }

  /**
   * Begins a deploy, unless it is under way or every node runs that jar by an earlier one.
   *
   * @param told the node that has the jar
   * @throws IllegalArgumentException if another is under way
   */
  public Deployment deploy(Jar jar, @Nullable Jar replaces, Run told, List<JarReport> nodes) {
    if (trial != null) {
      if (!trial.jar.isSameAs(jar)) {
        throw new IllegalArgumentException(
            "%s is being deployed. Wait for that, or end it with holdfast deploy --rollback"
                .formatted(trial.jar.label()));
      }
      return this;
    }
    boolean isSettled = settled != null && settled.jar.isSameAs(jar);
    if (isSettled && nodes.stream().allMatch(it -> it.runs().isSameAs(jar))) {
      return stop == null ? this : new Deployment(revision + 1, settled, null, null);
    }
    Jar earlier = settled == null ? null : isSettled ? settled.replaces : settled.jar;
    return begin(jar, jar.isSameAs(replaces) ? earlier : replaces, false, told, nodes);
  }

  /**
   * Ends the deploy that is under way, or else begins to undo the last. It is safe to repeat, since
   * it never goes back twice in a row.
   *
   * @throws IllegalArgumentException if there is nothing to go back to
   */
  public Deployment rollBack(Run told, List<JarReport> nodes) {
    if (trial != null) {
      return trial.isRollback ? this : undone(trial, "an operator rolled it back", true, nodes);
    }
    if ((stop != null && stop.isRollback) || (settled != null && settled.isRollback)) {
      return this;
    }
    if (settled == null || settled.replaces == null) {
      throw new IllegalArgumentException(
          "no earlier jar is kept, so deploy the one that you want by its name");
    }
    if (nodes.stream().anyMatch(JarReport::prefersOwn)) {
      throw new IllegalArgumentException(
          "nodes have been restarted on another jar since the last deploy, so deploy the one that"
              + " you want by its name");
    }
    return begin(settled.replaces, null, true, told, nodes);
  }

  /** Returns what follows from the reports of the nodes that are running. */
  public Deployment advance(List<JarReport> nodes) {
    if (trial == null) {
      return this;
    }
    Trial now = trial;
    Optional<JarReport> failed =
        nodes.stream().filter(it -> it.deploy() == now.id && !it.problem().isEmpty()).findFirst();
    if (failed.isPresent()) {
      String why = failed.get().self().node + " says: " + failed.get().problem();
      // A jar that is refused before it has run may be one that needs restarts.
      return now.stage.compareTo(Stage.FIRST) < 0
          ? stopped(now, why, false, settled)
          : undone(now, why, false, nodes);
    }
    // The jar may be what ended it, and must not go on to end the others.
    for (Run first : now.first) {
      if (now.stage != Stage.ALL && nodes.stream().noneMatch(it -> it.self().equals(first))) {
        return undone(now, first.node + " was lost while it tried the jar", false, nodes);
      }
    }
    if (nodes.isEmpty() || !nodes.stream().allMatch(it -> it.hasKeptUpWith(now))) {
      return this;
    }
    if (now.stage == Stage.ALL) {
      var done = new Settled(now.id, now.jar, now.replaces, now.isRollback);
      return new Deployment(revision + 1, done, null, null);
    }
    Stage next =
        now.isRollback && now.stage == Stage.WARM
            ? Stage.ALL
            : Stage.values()[now.stage.ordinal() + 1];
    var further = new Trial(now.id, now.jar, now.replaces, now.isRollback, now.first, next);
    return new Deployment(revision + 1, settled, further, null);
  }

  public static Deployment read(Decoder in) {
    return new Deployment(
        in.number(),
        readIfAny(in, Settled::read),
        readIfAny(in, Trial::read),
        readIfAny(in, Stop::read));
  }

  public void write(Encoder out) {
    out.number(revision);
    writeIfAny(settled, out, Settled::write);
    writeIfAny(trial, out, Trial::write);
    writeIfAny(stop, out, Stop::write);
  }

  private Deployment begin(
      Jar jar, @Nullable Jar replaces, boolean isRollback, Run told, List<JarReport> nodes) {
    List<Run> first =
        nodes.stream()
            .map(JarReport::self)
            .sorted(Comparator.comparing(it -> !it.equals(told)))
            .limit(Math.clamp(nodes.size() / NODES_PER_FIRST, 1, FIRST_MAX))
            .toList();
    var begun = new Trial(revision + 1, jar, replaces, isRollback, first, Stage.CHECK);
    return new Deployment(revision + 1, settled, begun, null);
  }

  /**
   * Settles on the jar that a trial was to replace, as if that had been deployed again. So a
   * restart does not run the jar that failed, though it has been copied over the node's own. Nodes
   * that are being restarted in turn on a third jar are left as they are.
   */
  private Deployment undone(Trial ended, String why, boolean isRollback, List<JarReport> nodes) {
    Jar before = ended.replaces;
    if (before == null
        || (settled != null && settled.jar.isSameAs(ended.jar))
        || !nodes.stream()
            .allMatch(it -> it.runs().isSameAs(before) || it.runs().isSameAs(ended.jar))) {
      return stopped(ended, why, isRollback, settled);
    }
    var again =
        settled != null && settled.jar.isSameAs(before)
            ? new Settled(revision + 1, before, settled.replaces, settled.isRollback)
            : new Settled(revision + 1, before, null, false);
    return stopped(ended, why, isRollback, again);
  }

  private Deployment stopped(Trial ended, String why, boolean isRollback, @Nullable Settled on) {
    return new Deployment(revision + 1, on, null, new Stop(ended.id, ended.jar, why, isRollback));
  }

  private static <T> @Nullable T readIfAny(Decoder in, Function<Decoder, T> reader) {
    return in.flag() ? reader.apply(in) : null;
  }

  private static <T> void writeIfAny(
      @Nullable T value, Encoder out, BiConsumer<T, Encoder> writer) {
    out.flag(value != null);
    if (value != null) {
      writer.accept(value, out);
    }
  }
}
