package dev.holdfast.cli.operate;

import dev.holdfast.runtime.backup.file.Eras;
import dev.holdfast.server.backup.BackupFolder;
import dev.holdfast.server.backup.History;
import dev.holdfast.server.backup.Manifest;
import dev.holdfast.server.bucket.Location;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A backup that a command was given: a snapshot's folder, or a moment of a continuous backup. */
public record BackupSource(Location location, @Nullable Instant at) {
  /** What the option {@code --at} takes. */
  public static final String TIME = "such as 2027-01-10T14:05:00Z, with its time zone";

  public BackupSource {
    if (at != null && History.isSnapshot(location)) {
      throw new IllegalArgumentException(
          location + " is a backup of one moment. --at needs a continuous backup");
    }
  }

  /** Returns null if no backup was given. */
  public static @Nullable BackupSource of(
      @Nullable Location location, @Nullable Instant at, String option) {
    if (location == null && at != null) {
      throw new IllegalArgumentException("--at needs " + option);
    }
    return location == null ? null : new BackupSource(location, at);
  }

  /** Describes it. Of a continuous backup, that fixes the moment. */
  public Manifest manifest() throws IOException {
    Optional<BackupFolder> snapshot = snapshot();
    if (snapshot.isPresent()) {
      return snapshot.get().manifest();
    }
    try (var history = History.open(location)) {
      return history.check(at);
    }
  }

  /** Returns the moment that a cluster was made for, unless another was asked for. */
  public BackupSource forBackup(String id) throws IOException {
    if (snapshot().isPresent()) {
      return this;
    }
    try (var history = History.open(location, id)) {
      return new BackupSource(
          history.location(), at != null ? at : history.momentOf(id).orElse(null));
    }
  }

  /** Whether the moment of that name is the one that was asked for, by name or by date, if any. */
  boolean admits(Instant name) {
    long millis = name.toEpochMilli();
    return at == null || at.toEpochMilli() == millis || at.toEpochMilli() == Eras.dateOf(millis);
  }

  Optional<BackupFolder> snapshot() {
    return location instanceof Location.Folder(Path path) && History.isSnapshot(location)
        ? Optional.of(new BackupFolder(path))
        : Optional.empty();
  }
}
