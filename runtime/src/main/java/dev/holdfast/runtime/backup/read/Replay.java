package dev.holdfast.runtime.backup.read;

import dev.holdfast.runtime.backup.file.LogFile;
import dev.holdfast.runtime.backup.file.Span;
import dev.holdfast.runtime.backup.file.Stamps;
import dev.holdfast.runtime.backup.read.ShardChain.Piece;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Reads the entries of many shards, each in its log's order. Shards share blocks, so it takes them
 * oldest first, and seldom reads one twice.
 */
public final class Replay {
  private static final int READS_AHEAD = 32;

  private final Archive archive;
  private final long untilMillis;
  private final SortedMap<Integer, Course> courses = new TreeMap<>();

  /** Takes a shard's next entries. */
  public interface Sink {
    /** The entries have consecutive positions, from {@code first} on. */
    void accept(int shard, long first, List<byte[]> entries) throws IOException;
  }

  private static final class Course {
    final Deque<Piece> pieces;
    final long through;
    final Loading loading = new Loading();
    long position;
    boolean isPastTheMoment;

    Course(long position, long through, List<Piece> pieces) {
      this.position = position;
      this.through = through;
      this.pieces = new ArrayDeque<>(pieces);
    }

    LogFile.Block nextBlock() {
      return pieces.element().block();
    }
  }

  private record Step(LogFile.Block block, List<Piece> pieces) {}

  /** It stops each shard before its first entry that is dated after {@code untilMillis}. */
  public Replay(Archive archive, long untilMillis) {
    this.archive = archive;
    this.untilMillis = untilMillis;
  }

  /** Asks for a shard's entries after one position, and through another. */
  public void add(int shard, long after, long through, List<Piece> pieces) {
    courses.put(shard, new Course(after, through, pieces));
  }

  /** Returns the position that each shard has reached. */
  public SortedMap<Integer, Long> run(Sink sink) throws IOException {
    archive.readAll(
        steps(),
        READS_AHEAD,
        step -> step.block.length(),
        step -> step.block.fetch(archive.bucket()),
        (step, sealed) -> {
          // Only the block in use is expanded, since a header does not say how large that makes it.
          List<List<byte[]>> spans = step.block.open(sealed, archive.compression());
          for (Piece piece : step.pieces) {
            give(piece, spans.get(piece.index()), sink);
          }
        });
    var reached = new TreeMap<Integer, Long>();
    courses.forEach((shard, course) -> reached.put(shard, course.position));
    return reached;
  }

  private List<Step> steps() {
    var waiting =
        new PriorityQueue<Course>(
            Comparator.comparing(
                Course::nextBlock,
                Comparator.<LogFile.Block>comparingLong(it -> it.file().millis())
                    .thenComparing(it -> it.file().run())
                    .thenComparingLong(it -> it.file().number())
                    .thenComparingLong(LogFile.Block::offset)));
    courses.values().stream().filter(it -> !it.pieces.isEmpty()).forEach(waiting::add);
    var steps = new ArrayList<Step>();
    while (!waiting.isEmpty()) {
      Course course = waiting.remove();
      Piece piece = course.pieces.remove();
      if (steps.isEmpty() || !steps.getLast().block.isAt(piece.block())) {
        steps.add(new Step(piece.block(), new ArrayList<>()));
      }
      steps.getLast().pieces.add(piece);
      if (!course.pieces.isEmpty()) {
        waiting.add(course);
      }
    }
    return steps;
  }

  private void give(Piece piece, List<byte[]> entries, Sink sink) throws IOException {
    Span span = piece.span();
    Course course = Objects.requireNonNull(courses.get(span.shard()));
    int from = (int) Math.max(0, course.position + 1 - span.first());
    int to = from;
    while (!course.isPastTheMoment && to < entries.size() && span.first() + to <= course.through) {
      course.isPastTheMoment =
          !course.loading.has(span.first() + to, entries.get(to), piece.block().file())
              && Stamps.millisOf(entries.get(to), 0) > untilMillis;
      to += course.isPastTheMoment ? 0 : 1;
    }
    if (to > from) {
      course.position = span.first() + to - 1;
      sink.accept(span.shard(), span.first() + from, entries.subList(from, to));
    }
  }
}
