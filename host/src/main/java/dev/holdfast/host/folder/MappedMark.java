package dev.holdfast.host.folder;

import static dev.holdfast.host.folder.Hashes.stir;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Optional;

/**
 * The numbers of a mark (D2, D6) in a memory-mapped file, so that moving it costs a few stores and
 * no system call.
 *
 * <p>The file has two slots and a seal, which is a checksum of the current numbers together with
 * the format, the boot, the mark's name and the file itself. New numbers go into the other slot,
 * and then one atomic store replaces the seal. So a kill leaves the old mark or the new one; and
 * damage leaves none, never the older of the two, which would vouch for a disk that is behind.
 *
 * <p>The file also notes the time of its own last change, which stores to a mapped page leave alone
 * and nobody can set. So a mark that was copied back over it can be told from one that was not.
 */
public final class MappedMark {
  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** "HFMRK", and then the format's version. */
  private static final long MAGIC = 0x48464d524b_000003L;

  private static final int SEAL = 8;
  private static final int FIRST_SLOT = 16;

  private final Path file;
  private final ByteBuffer memory;
  private final long context;
  private final int count;
  private final int secondSlot;
  private final int timeSlot;
  private boolean written;

  /** Maps {@code file}, for a mark of {@code count} numbers, for as long as the arena lives. */
  public MappedMark(Path file, int count, String bootId, String name, Arena arena)
      throws IOException {
    this.file = file;
    this.count = count;
    secondSlot = FIRST_SLOT + count * Long.BYTES;
    timeSlot = secondSlot + count * Long.BYTES;
    String identity = String.join("\n", bootId, name, RunFolder.identityOf(file));
    context = identity.chars().asLongStream().reduce(MAGIC, Hashes::stir);
    int fileBytes = timeSlot + Long.BYTES;
    try (var channel = FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS)) {
      // Written, not stored, so that a full file system is an exception now and not a signal later.
      if (channel.size() < fileBytes) {
        channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, MAGIC), 0);
      }
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, fileBytes, arena).asByteBuffer();
    }
  }

  /** The numbers that were last written to this very file in this boot, if they are intact. */
  public Optional<long[]> read() {
    int slot = isSealed(FIRST_SLOT) ? FIRST_SLOT : secondSlot;
    if (!isSealed(slot)) {
      return Optional.empty();
    }
    var numbers = new long[count];
    memory.slice(slot, count * Long.BYTES).asLongBuffer().get(numbers);
    return Optional.of(numbers);
  }

  /** Whether nothing else has changed the file since a run first wrote its mark there. */
  public boolean isUntouched() {
    return memory.getLong(timeSlot) == changedAt();
  }

  public void write(long... numbers) {
    int slot = isSealed(FIRST_SLOT) ? secondSlot : FIRST_SLOT;
    for (int i = 0; i < count; i++) {
      memory.putLong(slot + i * Long.BYTES, numbers[i]);
    }
    LONGS.setVolatile(memory, SEAL, sealOf(slot));
    if (!written) {
      written = true;
      memory.putLong(timeSlot, changedAt()); // Not sooner: the first store may count as a change.
    }
  }

  private long changedAt() {
    try {
      return ((FileTime) Files.getAttribute(file, "unix:ctime", NOFOLLOW_LINKS)).to(NANOSECONDS);
    } catch (IOException _) {
      return -1; // The file has been deleted, so no later run will find this mark.
    }
  }

  private boolean isSealed(int slot) {
    return (long) LONGS.getVolatile(memory, SEAL) == sealOf(slot);
  }

  private long sealOf(int slot) {
    long seal = context;
    for (int i = 0; i < count; i++) {
      seal = stir(seal, memory.getLong(slot + i * Long.BYTES));
    }
    return seal;
  }
}
