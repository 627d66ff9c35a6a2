package dev.holdfast.cli.operate;

import dev.holdfast.coordinator.Deployment;
import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.json.Json;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.node.JarBundle;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "deploy",
    description = {
      "Have every node run another jar, with no restart. Connections and watchers stay.",
      "The nodes check it and rehearse it. A few then run it first, and all go back if turns begin"
          + " to fail. It exits with 1 if the jar is refused or goes back.",
      "The deploy goes on if this command is interrupted. Repeat it to see the rest."
    })
public final class DeployCommand implements Callable<Integer> {
  private static final int PIECE_BYTES = 1 << 20;

  @Parameters(
      paramLabel = "JAR",
      arity = "0..1",
      description = "The next version of the application.")
  @Nullable Path jar;

  @Option(
      names = "--rollback",
      description =
          "End the deploy that is under way, or else go back to the jar before the last one."
              + " Repeating it goes no further back.")
  boolean rollback;

  @Mixin AdminPort admin;
  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rollback == (jar != null)) {
      throw new IllegalArgumentException("give either a jar or --rollback");
    }
    Survey begun;
    if (jar == null) {
      var _ = admin.nodesUp();
      begun = Json.read(admin.ask("POST", "/deployment/rollback", ""), Survey.class);
    } else {
      begun = upload(jar);
    }
    Deployment.Trial trial = begun.deployment().trial();
    return new DeployProgress(admin, report).follow(begun, trial == null ? 0 : trial.id()) ? 0 : 1;
  }

  private Survey upload(Path file) throws IOException, InterruptedException {
    Path bundle = Files.createTempFile("holdfast-deploy-", ".zip");
    bundle.toFile().deleteOnExit();
    try {
      Jar packed = JarBundle.pack(file, bundle);
      String failures = "no node is up";
      for (Roll.Entry node : admin.nodesUp().nodes()) {
        try {
          return uploadTo(node, packed, bundle);
        } catch (AdminPort.Refusal refusal) {
          throw refusal;
        } catch (IOException e) {
          failures = String.valueOf(e.getMessage());
        }
      }
      throw new IOException(failures);
    } finally {
      Files.delete(bundle);
    }
  }

  private Survey uploadTo(Roll.Entry node, Jar packed, Path bundle)
      throws IOException, InterruptedException {
    report.progress(
        "Sending %s (%s) to %s."
            .formatted(packed.label(), Progress.size(Files.size(bundle)), node.name()));
    try (InputStream in = Files.newInputStream(bundle)) {
      for (long offset = 0; offset < Files.size(bundle); offset += PIECE_BYTES) {
        byte[] piece = in.readNBytes(PIECE_BYTES);
        admin.askAt(node, "PUT", "/jars/" + packed.digest() + "/at/" + offset, piece);
      }
    }
    return Json.read(admin.askAt(node, "POST", "/deployment", Json.write(packed)), Survey.class);
  }
}
