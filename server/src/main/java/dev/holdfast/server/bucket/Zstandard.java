package dev.holdfast.server.bucket;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.util.Native;
import dev.holdfast.runtime.backup.file.Compression;
import java.nio.file.Path;

/** Zstandard at its quickest ordinary level. */
public final class Zstandard implements Compression {
  private static final int LEVEL = 1;

  /** Unpacks the native library into {@code scratch}, which may be deleted afterwards. */
  public static void loadLibrary(Path scratch) {
    Native.load(scratch.toFile());
  }

  @Override
  public byte[] compress(byte[] plain) {
    return Zstd.compress(plain, LEVEL);
  }

  @Override
  public byte[] expand(byte[] compressed, int plainBytes) {
    return Zstd.decompress(compressed, plainBytes);
  }
}
