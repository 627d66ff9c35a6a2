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
    List<String> rollbackRisks) {

  public boolean hasKeptUpWith(Trial trial) {
    return (deploy == trial.id() ? stagesDone : 0) >= trial.stagesDueOf(self);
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
        in.list(Decoder::text));
  }

  void write(Encoder out) {
    self.write(out);
    runs.write(out.text(host).number(port).list(lends, (it, _) -> out.text(it)));
    out.flag(prefersOwn).number(deploy).number(stagesDone).text(problem);
    out.list(rollbackRisks, (it, _) -> out.text(it));
  }
}
