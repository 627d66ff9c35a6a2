package dev.holdfast.replication.recovery;

import dev.holdfast.replication.port.MarkFile;
import dev.holdfast.replication.port.MarkFile.Mark;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.Optional;

/**
 * Rule D2: the mark under which a run began, which the coordinator notes as it counts the run. A
 * run moves that very mark before it answers a peer. So if the next run finds the mark unmoved, the
 * disk owes nothing to the run between.
 *
 * @param markedRun the run that wrote the mark, or 0 if there was none that could prove the disk
 */
public record StartNote(long run, long markedRun) {
  /** The run for which a mark vouches, or 0. */
  public static long markedRunOf(MarkFile file) {
    return file.read().filter(Mark::vouches).map(Mark::run).orElse(0L);
  }

  /**
   * The note for a run that follows {@code lastRun}, and has found a mark of {@code markedRun}. A
   * mark says nothing of a run that began without it, and may have used the disk on another
   * machine.
   */
  public static StartNote of(long run, long markedRun, long lastRun, Optional<StartNote> last) {
    boolean proves =
        markedRun == lastRun || last.equals(Optional.of(new StartNote(lastRun, markedRun)));
    return new StartNote(run, proves ? markedRun : 0);
  }

  public static StartNote read(Decoder in) {
    return new StartNote(in.number(), in.number());
  }

  public void write(Encoder out) {
    out.number(run).number(markedRun);
  }
}
