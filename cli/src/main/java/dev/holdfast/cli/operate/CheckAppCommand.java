package dev.holdfast.cli.operate;

import dev.holdfast.runtime.upgrade.JarSchema;
import dev.holdfast.runtime.upgrade.SchemaHistory;
import dev.holdfast.server.admin.Schemas;
import dev.holdfast.server.node.ApplicationJar;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "check-app",
    description = {
      "Say whether a running cluster would admit a jar, before any node is stopped for it.",
      "It also says when a rollback from that jar would leave an object waiting.",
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
    Verdict verdict = judge(admin.get("/schemas", Schemas.Encoded.class).decode());
    ApplicationJar.remarkOn(jar).ifPresent(report::progress);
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
      JarSchema declared = ApplicationJar.declarations(jar, settings.settingsWithSecrets());
      Schemas.with(declared, history);
      List<String> unchecked = declared.unfinishedTypes();
      return new Verdict(
          ApplicationJar.label(jar),
          true,
          unchecked.isEmpty()
              ? ""
              : "The constructors of %s threw, so their objects are checked only as they load."
                  .formatted(unchecked),
          declared.rollbackRisks(
              admin.get("/declarations", Schemas.Encoded.class).decode().declarations()));
    } catch (IllegalArgumentException refusal) {
      return new Verdict(
          ApplicationJar.label(jar), false, "A node would say: " + refusal.getMessage(), List.of());
    }
  }
}
