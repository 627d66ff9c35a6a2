package dev.holdfast.runtime.backup.file;

/** How the bulk of a backup's files is compressed. Any thread may use it. */
public interface Compression {
  /** Compresses bytes. */
  byte[] compress(byte[] plain);

  /** Undoes {@link #compress}. */
  byte[] expand(byte[] compressed, int plainBytes);
}
