package dev.holdfast.server.bucket;

import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A folder of this machine, or {@code s3://BUCKET/PREFIX}. */
public sealed interface Location {
  /** Reads a location as an operator writes it. */
  static Location parse(String text) {
    Matcher s3 = Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,62})(?:/+(\\S*?)/*)?").matcher(text);
    if (s3.matches()) {
      return new S3(s3.group(1), Objects.requireNonNullElse(s3.group(2), ""));
    }
    if (text.isBlank() || text.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*://.*")) {
      throw new IllegalArgumentException("give a folder on this machine, or s3://BUCKET/PREFIX");
    }
    return new Folder(Path.of(text).toAbsolutePath().normalize());
  }

  /** Returns a place within this one. */
  Location resolve(String folder);

  /** Returns the place that this one lies in, if this one has that name there. */
  default Optional<Location> without(String folder) {
    String text = toString();
    return text.endsWith("/" + folder)
        ? Optional.of(parse(text.substring(0, text.length() - folder.length())))
        : Optional.empty();
  }

  /** It sends no request yet. */
  OpenBucket open();

  /** The files of a place within it, whose folder is made once there is one to write. */
  OpenBucket open(String folder);

  /** A folder, which must exist. A mount that is gone must not be taken for an empty backup. */
  record Folder(Path path) implements Location {
    @Override
    public Location resolve(String folder) {
      return new Folder(path.resolve(folder));
    }

    @Override
    public OpenBucket open() {
      return new FolderBucket(path, path);
    }

    @Override
    public OpenBucket open(String folder) {
      return new FolderBucket(path, path.resolve(folder));
    }

    @Override
    public String toString() {
      return path.toString();
    }
  }

  /** {@code prefix} is empty, or has no slash at either end. */
  record S3(String bucket, String prefix) implements Location {
    @Override
    public Location resolve(String folder) {
      return new S3(bucket, prefix.isEmpty() ? folder : prefix + "/" + folder);
    }

    @Override
    public OpenBucket open() {
      return new S3Bucket(this, UnaryOperator.identity());
    }

    @Override
    public OpenBucket open(String folder) {
      return resolve(folder).open();
    }

    @Override
    public String toString() {
      return "s3://" + bucket + (prefix.isEmpty() ? "" : "/" + prefix);
    }
  }
}
