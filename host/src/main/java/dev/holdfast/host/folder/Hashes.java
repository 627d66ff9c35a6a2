package dev.holdfast.host.folder;

/** Checksums of a few numbers, cheap enough to try at every byte of a segment. */
public final class Hashes {
  private Hashes() {}

  /** Stirs {@code value} into {@code hash}, with the finalizer of SplitMix64. */
  public static long stir(long hash, long value) {
    long mixed = (hash ^ value) + 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
