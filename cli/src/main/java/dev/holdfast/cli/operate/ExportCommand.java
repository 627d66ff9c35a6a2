package dev.holdfast.cli.operate;

import dev.holdfast.replication.cluster.ShardMap;
import dev.holdfast.runtime.backup.read.Moments;
import dev.holdfast.runtime.node.inspect.ShardValues;
import dev.holdfast.runtime.node.inspect.StoredValue;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ShardStore;
import dev.holdfast.server.admin.Roll;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.History;
import dev.holdfast.server.backup.Manifest;
import dev.holdfast.server.backup.Puts;
import dev.holdfast.server.bucket.Location;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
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
  private static final int OUTPUT_BYTES = 64 << 10;

  @Parameters(index = "0", paramLabel = "TYPE", description = "Such as show.")
  String type;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ID",
      description = "Only this object.",
      showDefaultValue = Visibility.NEVER)
  @Nullable String id;

  @Option(
      names = "--backup",
      paramLabel = "BACKUP",
      showDefaultValue = Visibility.NEVER,
      description =
          "Read this backup, and not a running cluster. Only one of format 1 needs --app.")
  @Nullable Location backup;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      showDefaultValue = Visibility.NEVER,
      description =
          "The moment of a continuous backup, "
              + BackupSource.TIME
              + ". The default is the newest.")
  @Nullable Instant at;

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate < 1) {
      throw new IllegalArgumentException("--rate must be at least 1");
    }
    if (id != null) {
      var _ = new ObjectAddress(type, id); // Refuses what is no id.
    }
    BackupSource source = BackupSource.of(backup, at, "--backup");
    if (source == null) {
      var _ =
          new Attempts(admin, report, pause)
              .insist(admin.nodesUp(), "nothing was exported", this::exportCluster);
      requireWritten();
    } else if (source.snapshot().isEmpty()) {
      exportMoment(source);
    } else {
      try (var readable = ReadableBackup.of(source, application)) {
        exportBackup(readable.folder());
      }
    }
    report.progress(
        id != null || typesSeen.contains(type)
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
      if (id != null
          && new ObjectAddress(type, id).shard(new ShardMap(manifest.shards().size()))
              != shard.shard()) {
        continue;
      }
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

  private void exportMoment(BackupSource source) throws IOException, InterruptedException {
    ObjectAddress object = id == null ? null : new ObjectAddress(type, id);
    Key rows = object == null ? Layout.STATE : Layout.qualify(object, Layout.STATE);
    try (var history = History.open(source.location())) {
      var _ =
          history.read(
              object == null ? Moments.of(history.archive()) : history.momentsOf(object),
              source.at(),
              (moment, store) -> {
                report.progress("Exporting the moment " + Moments.textOf(moment.millis()) + ".");
                for (int shard : moment.recipes().keySet()) {
                  exportRows(new ShardStore(store.reader(), shard), rows);
                }
                return moment;
              });
    }
  }

  private void exportRows(ShardStore shard, Key prefix) throws IOException {
    var values = new ShardValues(this::isWanted);
    var text = new ByteArrayOutputStream();
    shard.scan(
        prefix,
        prefix.end(),
        (key, row) -> {
          add(values.decode(key, row), text);
          if (text.size() >= OUTPUT_BYTES) {
            System.out.writeBytes(text.toByteArray());
            text.reset();
            return !System.out.checkError();
          }
          return true;
        });
    System.out.writeBytes(text.toByteArray());
    requireWritten();
  }

  private boolean isWanted(String found) {
    typesSeen.add(found);
    return found.equals(type);
  }

  /** A chunk's lines go out in one write, so that those of different nodes never mix. */
  private byte[] linesOf(ShardValues values, byte[] chunk) throws IOException {
    var text = new ByteArrayOutputStream();
    Puts.forEach(chunk, (key, row) -> add(values.decode(key, row), text));
    return text.toByteArray();
  }

  private void add(@Nullable StoredValue found, ByteArrayOutputStream text) {
    if (found != null && (id == null || id.equals(found.object().id()))) {
      ExportLine.write(found, text);
      lines.increment();
    }
  }

  private static void requireWritten() throws IOException {
    if (System.out.checkError()) {
      throw new IOException("cannot write to stdout, so the export is incomplete");
    }
  }
}
