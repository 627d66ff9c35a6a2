package dev.holdfast.cli.operate;

import dev.holdfast.runtime.upgrade.Declaration;
import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.sandbox.Fixtures;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.node.ApplicationJar;
import dev.holdfast.server.node.ApplicationJar.Inspection;
import dev.holdfast.server.node.JarOutline;
import dev.holdfast.server.node.MissingLibraries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "check-app",
    description = {
      "Say whether a running cluster would admit a jar, before any node is stopped for it.",
      "It also says whether it needs restarts, and when a rollback from it would leave an object"
          + " waiting.",
      "It changes nothing, and exits with 1 if the jar would be refused. Give it the nodes'"
          + " settings."
    })
public final class CheckAppCommand implements Callable<Integer> {
  @Parameters(paramLabel = "JAR", description = "The next version of the application.")
  Path jar;

  @Mixin ApplicationSettings settings;
  @Mixin AdminPort admin;
  @Mixin Report report;

  private record Verdict(String jar, boolean admitted, String detail, List<String> rollbackRisks) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    MissingLibraries.check(jar).ifPresent(report::progress);
    Verdict verdict = judge(admin.get("/schemas", Schemas.Encoded.class).decode());
    report.result(
        verdict,
        "%s would be %s. %s\n%s"
            .formatted(
                verdict.jar,
                verdict.admitted ? "admitted" : "refused",
                verdict.detail,
                DeployProgress.warningOf(verdict.rollbackRisks)));
    return verdict.admitted ? 0 : 1;
  }

  private Verdict judge(SchemaHistory history) throws IOException, InterruptedException {
    try {
      Inspection next = ApplicationJar.inspect(jar, settings.settingsWithSecrets());
      JarSchema declared = next.schema();
      Schemas.with(declared, history);
      List<Declaration> present =
          admin.get("/declarations", Schemas.Encoded.class).decode().declarations();
      var remarks = new ArrayList<String>();
      if (!declared.unfinishedTypes().isEmpty()) {
        remarks.add(
            "The constructors of %s threw, so their objects are checked only as they load."
                .formatted(declared.unfinishedTypes()));
      }
      history
          .whyRestartsFor(declared)
          .or(next::flawOfReplies)
          .ifPresent(why -> remarks.add("It " + why + "."));
      remarks.addAll(whyNoDeploy(present, next));
      return new Verdict(
          ApplicationJar.label(jar),
          true,
          String.join(" ", remarks),
          declared.rollbackRisks(present));
    } catch (IllegalArgumentException refusal) {
      return new Verdict(
          ApplicationJar.label(jar), false, "A node would say: " + refusal.getMessage(), List.of());
    }
  }

  private List<String> whyNoDeploy(List<Declaration> present, Inspection jar)
      throws InterruptedException {
    JarOutline running;
    try {
      running = new JarOutline(admin.get("/fixtures", Fixtures.class), present);
    } catch (IOException _) {
      return List.of(
          "The node does not say whether it needs restarts."); // It is of an earlier release.
    }
    // In the history's own order and form, as the present jar's are.
    var next =
        new JarOutline(
            jar.fixtures(), SchemaHistory.of(jar.schema().declarations()).declarations());
    var reasons = new ArrayList<String>();
    running.whyRestartsFor(next).ifPresent(why -> reasons.add("It " + why + "."));
    if (!running.constructorsBrokenBy(next).isEmpty()) {
      reasons.add("The present jar's do not, so holdfast deploy would refuse it.");
    }
    return reasons;
  }
}
