package dev.holdfast.coordinator;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.Deployment.Run;
import dev.holdfast.coordinator.Deployment.Trial;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.List;

/**
 * What one node says of its jars.
 *
 * @param host with {@code port}, where it lends them
 * @param lends the digests of those that it keeps
 * @param prefersOwn whether its {@code --app} has been changed since the last deploy
 * @param deploy the id of the deploy that the remaining fields are about
 * @param problem why it does not run that deploy's jar, or nothing
 * @param rollbackRisks when an object would wait for that jar after a rollback
 * @param hasRehearsed whether it has rehearsed that jar to the end. It is null in the answer of an
 *     earlier release.
 */
public record JarReport(
    Run self,
    String host,
    int port,
    List<String> lends,
    Jar runs,
    boolean prefersOwn,
    long deploy,
    int stagesDone,
    String problem,
    List<String> rollbackRisks,
    Boolean hasRehearsed) {
  /** So many of them fit in the 1 MiB that ZooKeeper answers at once. */
  static final int PER_BATCH_MAX = 40;

  /** What a node has done that has finished every stage, and seen the jar's turns succeed. */
  public static final int PROVED = Deployment.Stage.values().length + 1;

  /** What one has done that has finished every stage, and still judges the jar's first turns. */
  public static final int JUDGING = PROVED + 1;

  private static final int PROBLEM_LENGTH_MAX = 2_000;
  private static final int RISKS_MAX = 20;
  private static final int RISK_LENGTH_MAX = 250;

  /** It shortens the texts, to some 23 KiB in all at three bytes a character. */
  public JarReport {
    problem = shortened(problem, PROBLEM_LENGTH_MAX);
    rollbackRisks =
        rollbackRisks.stream().limit(RISKS_MAX).map(it -> shortened(it, RISK_LENGTH_MAX)).toList();
    hasRehearsed = Boolean.TRUE.equals(hasRehearsed);
  }

  public boolean hasKeptUpWith(Trial trial) {
    return (deploy == trial.id() ? stagesDone : 0) >= trial.stagesDueOf(self);
  }

  public boolean hasProved(long deployId) {
    return deploy == deployId && stagesDone == PROVED;
  }

  static JarReport read(Decoder in) {
    return new JarReport(
        Run.read(in),
        in.text(),
        in.count(),
        in.list(Decoder::text),
        Jar.read(in),
        in.flag(),
        in.number(),
        in.count(),
        in.text(),
        in.list(Decoder::text),
        in.hasMore() && in.flag());
  }

  void write(Encoder out) {
    self.write(out);
    runs.write(out.text(host).number(port).list(lends, (it, _) -> out.text(it)));
    out.flag(prefersOwn).number(deploy).number(stagesDone).text(problem);
    out.list(rollbackRisks, (it, _) -> out.text(it));
    if (hasRehearsed) {
      out.flag(true);
    }
  }

  private static String shortened(String text, int lengthMax) {
    return text.length() <= lengthMax ? text : text.substring(0, lengthMax - 3) + "...";
  }
}
