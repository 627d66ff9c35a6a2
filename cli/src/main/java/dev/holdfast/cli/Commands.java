package dev.holdfast.cli;

import dev.holdfast.cli.changes.ChangesCommand;
import dev.holdfast.cli.operate.AcceptLossCommand;
import dev.holdfast.cli.operate.BackupCommand;
import dev.holdfast.cli.operate.BackupSource;
import dev.holdfast.cli.operate.CallsCommand;
import dev.holdfast.cli.operate.CheckAppCommand;
import dev.holdfast.cli.operate.DeclareLostCommand;
import dev.holdfast.cli.operate.DeployCommand;
import dev.holdfast.cli.operate.DrainCommand;
import dev.holdfast.cli.operate.ExpectCommand;
import dev.holdfast.cli.operate.ExportCommand;
import dev.holdfast.cli.operate.FinishUpgradeCommand;
import dev.holdfast.cli.operate.InspectCommand;
import dev.holdfast.cli.operate.ParkedCommand;
import dev.holdfast.cli.operate.RestoreCommand;
import dev.holdfast.cli.operate.ResumeCommand;
import dev.holdfast.cli.operate.StatusCommand;
import dev.holdfast.cli.operate.SuspendCommand;
import dev.holdfast.cli.operate.TopCommand;
import dev.holdfast.cli.operate.VersionCommand;
import dev.holdfast.host.log.Logs;
import dev.holdfast.server.bucket.Location;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The commands, and how their failures are told to an operator. */
@Command(
    name = "holdfast",
    scope = ScopeType.INHERIT,
    sortOptions = false,
    showDefaultValues = true,
    abbreviateSynopsis = true,
    usageHelpWidth = 100,
    subcommands = {
      NewCommand.class,
      DevCommand.class,
      ClusterCommand.class,
      NodeCommand.class,
      CoordinatorCommand.class,
      CertsCommand.class,
      InitCommand.class,
      RebuildCoordinatorCommand.class,
      StatusCommand.class,
      InspectCommand.class,
      TopCommand.class,
      ParkedCommand.class,
      CallsCommand.class,
      SuspendCommand.class,
      ResumeCommand.class,
      ExpectCommand.class,
      DrainCommand.class,
      DeclareLostCommand.class,
      AcceptLossCommand.class,
      BackupCommand.class,
      RestoreCommand.class,
      ExportCommand.class,
      ChangesCommand.class,
      CheckAppCommand.class,
      DeployCommand.class,
      FinishUpgradeCommand.class,
      VersionCommand.class
    })
public final class Commands {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  private Commands() {}

  public static CommandLine commandLine() {
    return commandLine(System.getenv());
  }

  static CommandLine commandLine(Map<String, String> environment) {
    // The parser's warnings quote whole arguments, and a setting may be a secret.
    CommandLine.tracer().setLevel(CommandLine.TraceLevel.OFF);
    return Configuration.applyTo(new CommandLine(new Commands()), environment)
        .registerConverter(InetSocketAddress.class, Commands::address)
        .registerConverter(ConnectString.class, ConnectString::parse)
        .registerConverter(String.class, Commands::text)
        .registerConverter(Duration.class, Commands::duration)
        .registerConverter(Path.class, Commands::path)
        .registerConverter(Location.class, Commands::location)
        .registerConverter(Instant.class, Commands::moment)
        .setExpandAtFiles(false)
        .setOverwrittenOptionsAllowed(true)
        .setParameterExceptionHandler((failure, _) -> badUsage(failure))
        .setExecutionExceptionHandler((failure, command, _) -> failed(failure, command));
  }

  /** Parses {@code host:port}, and leaves it unresolved. */
  private static InetSocketAddress address(String text) {
    try {
      var uri = new URI("tcp://" + text).parseServerAuthority();
      if (uri.getPort() > 0 && uri.getPath().isEmpty()) {
        String host = uri.getHost().replaceAll("[\\[\\]]", "");
        return InetSocketAddress.createUnresolved(host, uri.getPort());
      }
    } catch (URISyntaxException | IllegalArgumentException e) {
      throw new TypeConversionException("'" + text + "' is not HOST:PORT: " + e.getMessage());
    }
    throw new TypeConversionException("'" + text + "' is not HOST:PORT");
  }

  /** The JVM puts this character in place of each byte that its locale cannot decode. */
  private static String text(String given) {
    if (given.contains("\uFFFD")) {
      throw new TypeConversionException(
          "this locale cannot decode it. Use a UTF-8 one, as with LC_ALL=C.UTF-8");
    }
    return given;
  }

  /** A URL would pass for a local path. It is not quoted, since it may hold a password. */
  private static Path path(String text) {
    if (text.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*://.*")) {
      throw new TypeConversionException(
          "it is a URL. Give a path on this machine, and copy files to or from there yourself");
    }
    return Path.of(text);
  }

  private static Location location(String text) {
    try {
      return Location.parse(text(text));
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }

  private static Instant moment(String text) {
    try {
      Instant moment = OffsetDateTime.parse(text).toInstant();
      return Instant.ofEpochMilli(moment.toEpochMilli());
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new TypeConversionException("'" + text + "' is not a time " + BackupSource.TIME);
    }
  }

  private static Duration duration(String text) {
    Matcher parts = Pattern.compile("(\\d{1,6})(ms|s|m|h|d)").matcher(text);
    if (!parts.matches()) {
      throw new TypeConversionException("'" + text + "' is not a time such as 500ms, 30s or 5m");
    }
    long amount = Long.parseLong(parts.group(1));
    return switch (parts.group(2)) {
      case "ms" -> Duration.ofMillis(amount);
      case "s" -> Duration.ofSeconds(amount);
      case "m" -> Duration.ofMinutes(amount);
      case "h" -> Duration.ofHours(amount);
      default -> Duration.ofDays(amount);
    };
  }

  private static int badUsage(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    complain(command, UsageErrors.withoutSettings(failure) + Configuration.sourceOf(failure));
    command.getErr().println("See " + command.getCommandSpec().qualifiedName() + " --help");
    return ExitCode.USAGE;
  }

  /** A stack trace is for a bug, and not for a port in use or a bad value. */
  private static int failed(Exception failure, CommandLine command) throws Exception {
    switch (failure) {
      case IllegalArgumentException e -> {
        return badUsage(new ParameterException(command, e.getMessage()));
      }
      // Its message is often only a path; its name says what is wrong.
      case FileSystemException e -> complain(command, e);
      case IOException e -> complain(command, e.getMessage());
      default -> throw failure;
    }
    return ExitCode.SOFTWARE;
  }

  private static void complain(CommandLine command, @Nullable Object complaint) {
    Logs.finish(); // Or a queued line could follow the complaint, which should be the last word.
    command.getErr().println(command.getCommandSpec().qualifiedName() + ": " + complaint);
  }
}
