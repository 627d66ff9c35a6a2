package dev.holdfast.cli.changes;

import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.server.backup.ChangeSink;
import dev.holdfast.server.backup.ChangeStream;
import dev.holdfast.server.backup.History;
import dev.holdfast.server.bucket.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "changes",
    description = {
      "Write each saved change to the cells and maps of a type to stdout, one JSON object a line,"
          + " or keep tables in PostgreSQL current with them.",
      "It reads a continuous backup, and needs no running cluster. It begins with the present"
          + " state, unless it has a cursor."
    },
    footer = {
      "",
      "The lines are export's. One with \"deleted\":true removes a cell, a map entry or a whole"
          + " object. One with \"restart\" voids all lines before it, and the present state"
          + " follows."
    })
public final class ChangesCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TYPE", description = "Such as show.")
  String type;

  @Option(
      names = "--backup",
      required = true,
      paramLabel = "PLACE",
      description = "Where the nodes' --backup goes.")
  Location backup;

  @Option(
      names = "--follow",
      description = "Wait for more, and for a backup or a database that is away.")
  boolean follows;

  @Option(
      names = "--cursor",
      paramLabel = "FILE",
      showDefaultValue = Visibility.NEVER,
      description =
          "Keep the cursor here, and go on from it. After a crash, the last lines may come again.")
  @Nullable Path cursor;

  @Option(
      names = "--to",
      paramLabel = "URL",
      showDefaultValue = Visibility.NEVER,
      description =
          "Such as jdbc:postgresql://db/shop?user=holdfast. The password is PGPASSWORD's. The"
              + " cursor is saved with the rows, so each change is applied exactly once.")
  @Nullable String database;

  @Option(names = "--afresh", description = "Ignore the cursor, and begin with the present state.")
  boolean isAfresh;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!ObjectAddress.isName(type)) {
      // It is not quoted, since it may be a URL that has lost its --to.
      throw new IllegalArgumentException("TYPE must be " + ObjectAddress.NAME_RULE);
    } else if (History.isSnapshot(backup)) {
      throw new IllegalArgumentException(backup + " is a backup of one moment, and has no changes");
    }
    if (database == null) {
      run(new LineSink(System.out, cursor, type));
      return 0;
    } else if (cursor != null) {
      throw new IllegalArgumentException(
          "with --to, the database keeps the cursor: leave --cursor out");
    }
    try (var sink = new PostgresSink(database, type, follows, ChangesCommand::note)) {
      while (true) {
        try {
          run(sink);
          return 0;
        } catch (PostgresSink.MovedException moved) {
          note("Going on from the database's cursor, since " + moved.getMessage() + ".");
          isAfresh &= !sink.hasCommitted();
        }
      }
    }
  }

  private static void note(String line) {
    System.err.println(line);
  }

  private void run(ChangeSink sink) throws IOException, InterruptedException {
    Optional<ChangeSink.Saved> saved = sink.resume();
    new ChangeStream(backup, type, sink, new ChangeStream.Options(follows, ChangesCommand::note))
        .run(isAfresh ? Optional.empty() : saved);
  }
}
