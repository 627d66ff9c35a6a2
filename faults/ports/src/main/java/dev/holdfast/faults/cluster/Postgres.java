package dev.holdfast.faults.cluster;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A real PostgreSQL on loopback. Its driver must be on the class path. */
public final class Postgres implements AutoCloseable {
  private final PortBlock ports = PortBlock.reserve();

  /** The server refuses to run as root, and another user could not reach a test's own folder. */
  private final Path folder = Files.createTempDirectory("holdfast-postgres-");

  private final String data = folder.resolve("data").toString();

  public Postgres() throws IOException {
    if (isRoot()) {
      Files.setOwner(
          folder,
          folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
    run(
        "initdb",
        "-D",
        data,
        "-U",
        "test",
        "-A",
        "trust",
        "-E",
        "UTF8",
        "--no-locale",
        "--no-sync");
    start();
  }

  public static boolean isInstalled() {
    return TestServers.find("initdb").isPresent();
  }

  public String url() {
    return "jdbc:postgresql://127.0.0.1:%d/postgres?user=test".formatted(ports.base());
  }

  /** Returns the first column of the result, if there is one. */
  public List<String> query(String sql) throws SQLException {
    try (var connection = DriverManager.getConnection(url());
        var statement = connection.createStatement()) {
      var values = new ArrayList<String>();
      if (statement.execute(sql)) {
        try (ResultSet result = statement.getResultSet()) {
          while (result.next()) {
            values.add(result.getString(1));
          }
        }
      }
      return values;
    }
  }

  /** It stops with no checkpoint and no word to its clients, and recovers from its log. */
  public void crashAndRestart() throws IOException {
    crash();
    start();
  }

  @Override
  public void close() throws IOException {
    crash();
    ports.close();
    try (var paths = Files.walk(folder)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  private void start() throws IOException {
    String options = "-h 127.0.0.1 -p %d -k %s".formatted(ports.base(), folder);
    run("pg_ctl", "start", "-w", "-t", "120", "-D", data, "-o", options);
  }

  private void crash() throws IOException {
    run("pg_ctl", "stop", "-w", "-m", "immediate", "-D", data);
  }

  private void run(String program, String... arguments) throws IOException {
    var command = new ArrayList<String>();
    if (isRoot()) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"));
    }
    command.add(TestServers.find(program).orElseThrow().toString());
    command.addAll(List.of(arguments));
    Path log = folder.resolve("log");
    var builder = new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true);
    Process process = builder.redirectOutput(Redirect.appendTo(log.toFile())).start();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(Files.readString(log));
    }
  }

  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }
}
