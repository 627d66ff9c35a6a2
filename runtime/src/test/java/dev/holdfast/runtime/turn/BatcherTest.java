package dev.holdfast.runtime.turn;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.runtime.port.Limits;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.rig.MemoryStore;
import dev.holdfast.runtime.state.Key;
import dev.holdfast.runtime.state.KeyHash;
import dev.holdfast.runtime.state.Layout;
import dev.holdfast.runtime.state.ObjectState;
import dev.holdfast.runtime.state.ShardStore;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The one place where the loop and a worker handle the same writes, here on two real threads. */
class BatcherTest {
  private static final ObjectAddress OBJECT = new ObjectAddress("thing", "x");
  private static final Key COUNT = Layout.Part.CELL.prefix().name("count");
  private static final int TURNS = 100_000;

  private final ObjectState state =
      new ObjectState(new ShardStore(new MemoryStore(), 0).of(OBJECT), () -> false, new KeyHash(1));
  private final Turn turn =
      new Turn(OBJECT, state, _ -> new Instance(), new InstanceSize(() -> 0, Limits.DEFAULTS));
  private final Batcher batcher =
      new Batcher(new Residents(Limits.DEFAULTS), state.newEntryBuilder());

  /** The count that a turn has saved. */
  private record Counted(int count) implements Output {
    @Override
    public void release() {}
  }

  @Test
  void wheneverTheLoopSealsEachEntryHasExactlyTheWritesOfItsOwnOutputs() {
    var worker = CompletableFuture.runAsync(this::runTurns, task -> new Thread(task).start());
    var store = new MemoryStore();
    int turns = 0;
    int count = 0;
    for (boolean isLast = false; !isLast; ) {
      isLast = worker.isDone();
      batcher.sealIfOpenSince(0);
      for (Batch batch = batcher.poll(); batch != null; batch = batcher.poll()) {
        turns += batch.events.size();
        for (Output output : batch.outputs) {
          assertThat(output).isEqualTo(new Counted(++count));
        }
        assertThat(batch.entry != null).isEqualTo(!batch.outputs.isEmpty());
        if (batch.entry != null) {
          Changes.read(batch.entry, store);
        }
        assertThat(countOf(store.get(0, Layout.qualify(OBJECT, COUNT).bytes()))).isEqualTo(count);
      }
    }
    worker.join();
    assertThat(turns).isEqualTo(TURNS);
  }

  private void runTurns() {
    var random = new Random(1);
    for (int turns = 0; turns < TURNS; ) {
      state.beginBatch(0, Long.MAX_VALUE / 2);
      for (int left = random.nextInt(1, 20); left > 0 && turns < TURNS; left--, turns++) {
        int count = countOf(state.get(COUNT)) + 1;
        state.write(COUNT, ByteBuffer.allocate(Integer.BYTES).putInt(count).array());
        turn.emit(new Counted(count));
        boolean fails = random.nextInt(4) == 0;
        if (fails) {
          turn.undo();
        }
        batcher.commit(turn, new Mailbox.Letter(new Knock(), 0), fails, 0, 0);
      }
      batcher.endBatch(turn);
    }
  }

  private static int countOf(byte[] stored) {
    return stored == null ? 0 : ByteBuffer.wrap(stored).getInt();
  }
}
