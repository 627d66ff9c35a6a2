package dev.holdfast.faults.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A real S3 server on loopback, with one bucket and one user. */
public final class SeaweedFs implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final String KEY = "test-key";
  public static final String SECRET = "test-secret";

  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String USERS =
      """
      {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
      """
          .formatted(KEY, SECRET);

  private final PortBlock ports = PortBlock.reserve();
  private final String weed = TestServers.find("weed").orElseThrow().toString();
  private final Path folder;
  private final Process server;

  /** Returns once the bucket exists. */
  public SeaweedFs(Path folder) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    Path users = Files.writeString(folder.resolve("users.json"), USERS);
    var command = new ArrayList<>(List.of(weed, "server", "-s3", "-s3.config=" + users));
    command.addAll(List.of("-dir=" + folder, "-ip=127.0.0.1", "-ip.bind=127.0.0.1"));
    command.addAll(List.of("-master.telemetry=false", "-s3.port.iceberg=0", "-volume.max=100"));
    command.addAll(List.of("-master.volumeSizeLimitMB=256", "-volume.minFreeSpace=0"));
    int port = ports.base();
    for (String part : List.of("master", "volume", "filer", "s3")) {
      command.add("-%s.port=%d".formatted(part, port++));
      command.add("-%s.port.grpc=%d".formatted(part, port++));
    }
    server = start(command, Redirect.appendTo(folder.resolve("server.log").toFile()));
    try {
      awaitBucket();
    } catch (IOException | InterruptedException | RuntimeException failure) {
      close();
      throw failure;
    }
  }

  public static boolean isInstalled() {
    return TestServers.find("weed").isPresent();
  }

  public String endpoint() {
    return "http://127.0.0.1:" + (ports.base() + 6);
  }

  /** For every process that uses the bucket, so that none looks for a cloud's metadata service. */
  public Map<String, String> environment() {
    return Map.of(
        "AWS_ENDPOINT_URL",
        endpoint(),
        "AWS_REGION",
        "us-east-1",
        "AWS_ACCESS_KEY_ID",
        KEY,
        "AWS_SECRET_ACCESS_KEY",
        SECRET,
        "AWS_EC2_METADATA_DISABLED",
        "true");
  }

  @Override
  public void close() {
    server.destroyForcibly().onExit().join();
    ports.close();
  }

  private void awaitBucket() throws IOException, InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (PortBlock.isFree(ports.base() + 6) || !createBucket()) {
      if (!server.isAlive() || System.nanoTime() - deadline > 0) {
        throw new IOException(Files.readString(folder.resolve("server.log")));
      }
      Thread.sleep(500);
    }
  }

  private boolean createBucket() throws IOException {
    String master = "-master=127.0.0.1:%d.%d".formatted(ports.base(), ports.base() + 1);
    Process shell = start(List.of(weed, "shell", master), Redirect.PIPE);
    try (var input = shell.outputWriter()) {
      input.write("s3.bucket.create -name " + BUCKET + "\ns3.bucket.list\n");
    }
    return new String(shell.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
        .contains(BUCKET);
  }

  private Process start(List<String> command, Redirect output) throws IOException {
    var builder = new ProcessBuilder(command).directory(folder.toFile());
    builder.environment().put("AWS_EC2_METADATA_DISABLED", "true");
    builder.environment().put("HOME", folder.toString());
    return builder.redirectErrorStream(true).redirectOutput(output).start();
  }
}
