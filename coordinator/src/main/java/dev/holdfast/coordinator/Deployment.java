package dev.holdfast.coordinator;

import static java.util.Objects.requireNonNullElse;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
 * @param restarts for each node that has been restarted on another jar since the settled deploy,
 *     that jar's digest
 * @param fallback where to go back to in the end, if a jar was replaced before any node had seen
 *     its turns succeed: the one before the first of those
 */
public record Deployment(
    long revision,
    @Nullable Settled settled,
    @Nullable Trial trial,
    @Nullable Stop stop,
    Map<String, String> restarts,
    @Nullable Jar fallback) {
  /** That of a cluster whose nodes all run their own {@code --app}. */
  public static final Deployment NONE = new Deployment(0, null, null, null, Map.of(), null);

  private static final int NODES_PER_FIRST = 10;
  private static final int FIRST_MAX = 5;
  private static final String ROLLBACK_FAILED = "no node can go back to it, and ";

  /** It is stored among the restarts, under what is no node's name. */
  private static final String FALLBACK = "";

  /** A node of an earlier release tells of no restarts. */
  public Deployment {
    restarts = Collections.unmodifiableMap(new TreeMap<>(requireNonNullElse(restarts, Map.of())));
  }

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
    /** They rehearse it. The others fetch it, and run none of its code. */
    WARM,
    /** The first nodes run it, and watch their turns. */
    FIRST,
    /** The others check it, rehearse it and do the same. */
    ALL
  }

  /**
   * @param id the revision at which it began
   * @param replaces what a later rollback goes back to
   * @param isRollback such a deploy is settled as soon as any one node has checked its jar
   */
  public record Trial(
      long id, Jar jar, @Nullable Jar replaces, boolean isRollback, List<Run> first, Stage stage) {
    /** Returns how many stages a node must have finished before the deploy moves on. */
    public int stagesDueOf(Run node) {
      boolean waits = !first.contains(node) && (stage == Stage.CHECK || stage == Stage.FIRST);
      return isRollback ? 1 : stage.ordinal() + (waits ? 0 : 1);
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

  /**
   * The fields are those of its {@link Trial}. Restarts of all nodes change its jar, not its id.
   */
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

  /** Returns the id of the settled deploy, or 0. */
  public long settledId() {
    return settled == null ? 0 : settled.id;
  }

  public boolean isSettledOn(Jar jar) {
    return settled != null && settled.jar.isSameAs(jar);
  }

  /**
   * Begins a deploy, unless it is under way. A jar that every node runs needs no trial.
   *
   * @param replaces the jar that this record has for the node that was told, if that can lend it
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
    boolean isSettled = isSettledOn(jar);
    if (settled != null && isSettled && nodes.stream().allMatch(it -> it.runs().isSameAs(jar))) {
      // Anew, for the nodes that are away.
      return settle(new Settled(revision + 1, jar, settled.replaces, settled.isRollback), null)
          .withFallback(fallback);
    }
    Jar earlier = settled == null ? null : isSettled ? settled.replaces : settled.jar;
    return begin(jar, jar.isSameAs(replaces) ? earlier : replaces, false, told, nodes)
        .withFallback(isSettled ? fallback : fallbackAfter(nodes));
  }

  public Deployment withFallback(@Nullable Jar jar) {
    return new Deployment(revision, settled, trial, stop, restarts, jar);
  }

  /** Whether the cluster has gone back to a jar whose turns no node has yet seen succeed. */
  public boolean isBackOnUnproved() {
    return fallback != null && settled != null && stop != null && settled.id > stop.id;
  }

  /**
   * Ends the deploy that is under way, or else begins to undo the last. It is safe to repeat, since
   * it never goes back twice in a row.
   *
   * @throws IllegalArgumentException if the last thing that the nodes were given cannot be undone
   */
  public Deployment rollBack(Run told, List<JarReport> nodes) {
    if (trial != null) {
      return trial.isRollback ? this : undone(trial, "an operator rolled it back", true, nodes);
    }
    if (!restarts.isEmpty() || nodes.stream().anyMatch(JarReport::prefersOwn)) {
      throw cannotGoBack("nodes have been restarted on another jar since the last deploy");
    }
    if (settled != null && stop != null && (stop.isRollback || settled.id > stop.id)) {
      if (stop.isRollback) {
        return this;
      }
      throw cannotGoBack(
          "the deploy of %s has gone back by itself, and the nodes have the jar before it"
              .formatted(stop.jar.label()));
    }
    if (settled != null && settled.isRollback) {
      return this;
    }
    if (settled == null || settled.replaces == null) {
      throw cannotGoBack("no earlier jar is kept");
    }
    return begin(settled.replaces, null, true, told, nodes);
  }

  /**
   * Undoes a deploy that was settled for want of traffic, and whose first turns have since failed.
   * Nothing changes once any node has proved the jar, or an operator has given a later order. If
   * the jar before is unproved too, it is judged in its turn.
   */
  public Deployment failedLate(long id, String why, List<JarReport> nodes) {
    if (trial != null
        || settled == null
        || settled.id != id
        || settled.replaces == null
        || !restarts.isEmpty()
        || nodes.stream().anyMatch(it -> it.prefersOwn() || it.hasProved(id))) {
      return this;
    }
    Jar further = settled.replaces.isSameAs(fallback) ? null : fallback;
    var before = new Settled(revision + 1, settled.replaces, further, false);
    return settle(before, new Stop(id, settled.jar, why, false)).withFallback(further);
  }

  /**
   * Notes which jar a node was started on. Once all have the same, it is the cluster's.
   *
   * @param jar null if it runs the cluster's
   * @param afterId the settled deploy that it knew of. A later one has overruled it.
   * @param members the names of all nodes, running or not
   */
  public Deployment restarted(String node, @Nullable Jar jar, long afterId, List<String> members) {
    if (settled == null || settled.id != afterId) {
      return this;
    }
    var next = new TreeMap<>(restarts);
    next.remove(node);
    if (jar != null && !jar.isSameAs(settled.jar)) {
      next.put(node, jar.digest);
      next.keySet().retainAll(Set.copyOf(members));
      if (trial == null
          && next.containsKey(node)
          && members.stream().allMatch(it -> jar.digest.equals(next.get(it)))) {
        return settle(new Settled(settled.id, jar, null, false), null);
      }
    }
    return next.equals(restarts)
        ? this
        : new Deployment(revision + 1, settled, trial, stop, next, fallback);
  }

  /** Returns what follows from the reports of the nodes that are running. */
  public Deployment advance(List<JarReport> nodes) {
    if (trial == null) {
      return this;
    }
    Trial now = trial;
    List<JarReport> failed =
        nodes.stream().filter(it -> it.deploy() == now.id && !it.problem().isEmpty()).toList();
    if (now.isRollback) {
      return advanceRollback(now, nodes, failed);
    }
    if (!failed.isEmpty()) {
      String why = complaintOf(failed.getFirst());
      // A jar that is refused at its check may be one that needs restarts.
      return now.stage == Stage.CHECK ? stopped(now, why, false) : undone(now, why, false, nodes);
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
      return settle(new Settled(now.id, now.jar, now.replaces, false), null).withFallback(fallback);
    }
    Stage next = Stage.values()[now.stage.ordinal() + 1];
    var further = new Trial(now.id, now.jar, now.replaces, false, now.first, next);
    return new Deployment(revision + 1, settled, further, null, restarts, fallback);
  }

  /** Reads all but the fallback, and the restarts, which each node remembers for itself. */
  public static Deployment read(Decoder in) {
    return new Deployment(
        in.number(),
        readIfAny(in, Settled::read),
        readIfAny(in, Trial::read),
        readIfAny(in, Stop::read),
        Map.of(),
        null);
  }

  /** Writes all but the restarts and the fallback. */
  public void write(Encoder out) {
    out.number(revision);
    writeIfAny(settled, out, Settled::write);
    writeIfAny(trial, out, Trial::write);
    writeIfAny(stop, out, Stop::write);
  }

  static Deployment readWhole(Decoder in) {
    Deployment it = read(in);
    var restarts = new TreeMap<String, String>();
    Jar fallback = null;
    while (in.hasMore()) {
      String node = in.text();
      if (node.equals(FALLBACK)) {
        fallback = Jar.read(in);
      } else {
        restarts.put(node, in.text());
      }
    }
    return new Deployment(it.revision, it.settled, it.trial, it.stop, restarts, fallback);
  }

  void writeWhole(Encoder out) {
    write(out);
    restarts.forEach((node, digest) -> out.text(node).text(digest));
    if (fallback != null) {
      fallback.write(out.text(FALLBACK));
    }
  }

  /** Returns the fallback for a deploy that replaces the settled jar. */
  private @Nullable Jar fallbackAfter(List<JarReport> nodes) {
    List<Integer> stages =
        nodes.stream().filter(it -> isSettledOn(it.runs())).map(JarReport::stagesDone).toList();
    if (settled == null
        || !stages.contains(JarReport.JUDGING)
        || stages.contains(JarReport.PROVED)) {
      return null;
    }
    return fallback != null ? fallback : settled.replaces;
  }

  /** It waits for no one node, since the jar that it leaves may be killing them. */
  private Deployment advanceRollback(Trial now, List<JarReport> nodes, List<JarReport> failed) {
    if (nodes.stream().anyMatch(it -> it.hasKeptUpWith(now))) {
      return settle(new Settled(now.id, now.jar, null, true), null);
    }
    return failed.isEmpty() || failed.size() < nodes.size()
        ? this
        : stopped(now, ROLLBACK_FAILED + complaintOf(failed.getFirst()), false);
  }

  private static String complaintOf(JarReport node) {
    return node.self().node + " says: " + node.problem();
  }

  private static IllegalArgumentException cannotGoBack(String why) {
    return new IllegalArgumentException(
        why + ", so this changes nothing. Deploy the jar that you want by its name");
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
    return new Deployment(revision + 1, settled, begun, null, restarts, fallback);
  }

  /**
   * Settles on the jar that a trial was to replace, as if that had been deployed again. So a
   * restart does not run the jar that failed, though it has been copied over the node's own. Nodes
   * that are being restarted in turn go back each to the jar that it had.
   */
  private Deployment undone(Trial ended, String why, boolean isRollback, List<JarReport> nodes) {
    Jar before = ended.replaces;
    boolean hadOneJar =
        nodes.stream().map(JarReport::prefersOwn).distinct().count() <= 1
            && nodes.stream()
                .allMatch(it -> it.runs().isSameAs(before) || it.runs().isSameAs(ended.jar));
    // Nodes shelve that jar as a deploy begins, and may all have died before they did.
    boolean mayBeLost =
        ended.stage == Stage.CHECK
            && (settled == null || !settled.jar.isSameAs(before))
            && nodes.stream().noneMatch(it -> it.runs().isSameAs(before));
    if (before == null || !hadOneJar || mayBeLost || isSettledOn(ended.jar)) {
      return stopped(ended, why, isRollback);
    }
    var end = new Stop(ended.id, ended.jar, why, isRollback);
    return settled != null && settled.jar.isSameAs(before)
        ? settle(new Settled(revision + 1, before, settled.replaces, settled.isRollback), end)
            .withFallback(fallback)
        : settle(new Settled(revision + 1, before, null, false), end);
  }

  private Deployment stopped(Trial ended, String why, boolean isRollback) {
    var end = new Stop(ended.id, ended.jar, why, isRollback);
    return new Deployment(revision + 1, settled, null, end, restarts, fallback);
  }

  /** Gives every node that jar. */
  private Deployment settle(Settled on, @Nullable Stop after) {
    return new Deployment(revision + 1, on, null, after, Map.of(), null);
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
