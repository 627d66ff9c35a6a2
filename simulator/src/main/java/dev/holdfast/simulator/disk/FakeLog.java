package dev.holdfast.simulator.disk;

import static dev.holdfast.simulator.core.Promise.NODES_STAY_SOUND;

import dev.holdfast.replication.port.Network;
import dev.holdfast.replication.port.WriteAheadLog;
import dev.holdfast.simulator.core.Loop;
import java.util.ArrayList;
import java.util.List;

/** A write-ahead log that syncs no more than it must, and lets go of all that it may at once. */
public final class FakeLog implements WriteAheadLog {
  private final DataFolder folder;
  private final long run;
  private final LogFile file;
  private final Drive.Worker worker;
  private final Loop.Source callbacks;
  private List<Runnable> awaitingNextSync = new ArrayList<>();
  private long wanted;
  private boolean syncing;

  public FakeLog(DataFolder folder, long run, Drive drive, Loop loop) {
    this.folder = folder;
    this.run = run;
    file = folder.startLog(run);
    worker = drive.new Worker(loop);
    callbacks = loop.newSource();
  }

  @Override
  public void append(byte[] record) {
    NODES_STAY_SOUND.check(record.length <= Network.FRAME_BYTES_MAX, () -> "oversized record");
    file.append(record);
  }

  @Override
  public long end() {
    return file.end();
  }

  @Override
  public void sync(Runnable synced) {
    wanted = file.end();
    awaitingNextSync.add(synced);
    if (!syncing) {
      startSync();
    }
  }

  @Override
  public void trim(long offset) {
    folder.deleteLogsBefore(run);
    file.trim(offset);
  }

  private void startSync() {
    long target = wanted;
    List<Runnable> awaiting = awaitingNextSync;
    awaitingNextSync = new ArrayList<>();
    syncing = true;
    worker.submit(
        1,
        () -> {
          file.markSynced(target);
          awaiting.forEach(callbacks::post);
          syncing = false;
          if (!awaitingNextSync.isEmpty()) {
            startSync();
          }
        });
  }
}
