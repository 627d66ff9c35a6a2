package dev.holdfast.cli.operate;

import dev.holdfast.coordinator.Deployment.Jar;
import dev.holdfast.coordinator.DeploymentRecord.Survey;
import dev.holdfast.json.Json;
import dev.holdfast.server.admin.ClusterHealth;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.node.JarBundle;
import dev.holdfast.server.node.MissingLibraries;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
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
      "A few nodes check it, rehearse it and run it first, and all go back if turns begin to fail."
          + " It exits with 1 if the jar is refused or goes back, or if a node that is up has not"
          + " switched.",
      "With --tls, the folder must have a member's identity.pem too.",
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
    admin.actAsMember();
    Survey begun;
    if (jar == null) {
      var _ = admin.nodesUp();
      begun = Json.read(admin.ask("POST", "/deployment/rollback", ""), Survey.class);
      if (begun.deployment().trial() == null && begun.deployment().stop() == null) {
        report.progress("The last order was a rollback, so this one goes no further back.");
      }
    } else {
      begun = upload(jar);
    }
    return new DeployProgress(admin, report).follow(begun) ? 0 : 1;
  }

  private Survey upload(Path file) throws IOException, InterruptedException {
    Path bundle = Files.createTempFile("holdfast-deploy-", ".zip");
    bundle.toFile().deleteOnExit();
    try {
      Jar packed = JarBundle.pack(file, bundle);
      MissingLibraries.check(file).ifPresent(report::progress);
      String failures = "no node is up";
      for (Roll.Entry node : ownersFirst()) {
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

  /** The node that is sent the jar tries it first, which shows nothing unless it runs turns. */
  private List<Roll.Entry> ownersFirst() throws IOException, InterruptedException {
    List<Roll.Entry> up = admin.nodesUp().nodes();
    List<String> owners =
        admin.health().nodes().stream()
            .filter(it -> it.owned() > 0)
            .map(ClusterHealth.Node::name)
            .toList();
    return up.stream().sorted(Comparator.comparing(it -> !owners.contains(it.name()))).toList();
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
