package dev.holdfast.cli.operate;
import dev.holdfast.server.bucket.Location;

import dev.holdfast.json.Json;
import dev.holdfast.runtime.node.inspect.ShardValues;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.Manifest;
import dev.holdfast.server.backup.Puts;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = {
      "Write the cells and map entries of every object of a type to stdout, one JSON object a"
          + " line.",
      "They are what a backup would hold. Progress goes to stderr. Unless it exits with 0, the"
          + " output is incomplete."
    })
public final class ExportCommand implements Callable<Integer> {
  private static final int LAST_FORMAT_OF_THE_FORMER_LAYOUT = 5;

  @Parameters(paramLabel = "TYPE", description = "Such as show.")
  String type;

  @Option(
      names = "--backup",
      paramLabel = "DIR",
      showDefaultValue = Visibility.NEVER,
      description =
          "Read this backup, and not a running cluster. Only one of format 1 needs --app.")
  @Nullable Path backup;

  @Option(
      names = "--rate",
      paramLabel = "MIB",
      description = "MiB a second to read from each node.")
  int rate = 12;

  @Mixin AdminPort admin;
  @Mixin ApplicationOptions application;

  Duration pause = Attempts.PAUSE;

  private final Report report = Report.toStderr();
  private final LongAdder lines = new LongAdder();
  private final Set<String> typesSeen = ConcurrentHashMap.newKeySet();

  private record CellLine(String id, String cell, @Nullable Object value) {}

  private record EntryLine(String id, String map, Object key, @Nullable Object value) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate < 1) {
      throw new IllegalArgumentException("--rate must be at least 1");
    }
    if (backup == null) {
      var _ =
          new Attempts(admin, report, pause)
              .insist(admin.nodesUp(), "nothing was exported", this::exportCluster);
      requireWritten();
    } else {
      try (var readable = ReadableBackup.of(new BackupSource(new Location.Folder(backup), null), application)) {
        exportBackup(readable.folder());
      }
    }
    report.progress(
        typesSeen.contains(type)
            ? "Exported %d lines.".formatted(lines.sum())
            : "No object of the type %s has stored anything. These types have: %s"
                .formatted(type, new TreeSet<>(typesSeen)));
    return 0;
  }

  private long exportCluster(Roll roll) throws IOException, InterruptedException {
    lines.reset();
    typesSeen.clear();
    try (var spool = new Spool()) {
      readCluster(roll, spool);
      spool.copyTo(System.out);
    }
    return lines.sum();
  }

  private void readCluster(Roll roll, Spool spool) throws IOException, InterruptedException {
    var cluster = new PinnedCluster(admin, roll, (long) rate << 20);
    try {
      cluster.pin();
      cluster.confirm();
      cluster.readStateOf(
          type,
          new Progress(report, roll.shards()),
          (_, _, chunks) -> {
            var values = new ShardValues(this::isWanted);
            for (byte[] chunk = chunks.next(); chunk != null; chunk = chunks.next()) {
              spool.add(linesOf(values, chunk));
            }
          });
    } finally {
      cluster.release();
    }
  }

  private void exportBackup(BackupFolder folder) throws IOException, InterruptedException {
    Manifest manifest = folder.manifest();
    var progress = new Progress(report, manifest.shards().size());
    for (Manifest.Shard shard : manifest.shards()) {
      BackupFolder.Verified file = folder.verify(shard);
      var values = new ShardValues(this::isWanted);
      if (manifest.format() <= LAST_FORMAT_OF_THE_FORMER_LAYOUT) {
        folder.read(file, chunk -> Puts.forEach(chunk, values::preview));
      }
      folder.read(
          file,
          chunk -> {
            System.out.writeBytes(linesOf(values, chunk));
            requireWritten();
            progress.moved(chunk.length);
          });
      progress.finished(shard.shard());
    }
  }

  private boolean isWanted(String found) {
    typesSeen.add(found);
    return found.equals(type);
  }

  /** A chunk's lines go out in one write, so that those of different nodes never mix. */
  private byte[] linesOf(ShardValues values, byte[] chunk) throws IOException {
    var text = new ByteArrayOutputStream();
    Puts.forEach(
        chunk,
        (key, row) -> {
          StoredValue found = values.decode(key, row);
          if (found != null) {
            text.writeBytes(Json.write(lineOf(found)));
            text.write('\n');
            lines.increment();
          }
        });
    return text.toByteArray();
  }

  private static void requireWritten() throws IOException {
    if (System.out.checkError()) {
      throw new IOException("cannot write to stdout, so the export is incomplete");
    }
  }

  private static Object lineOf(StoredValue it) {
    return it.key() == null
        ? new CellLine(it.object().id(), it.name(), it.value())
        : new EntryLine(it.object().id(), it.name(), it.key(), it.value());
  }
}
