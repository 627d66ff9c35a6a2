package dev.holdfast.bench.record;

import dev.holdfast.bench.plan.Traffic;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A histogram of microseconds, good to 1%, for each traffic, measure and second of the run. */
public final class Timeline {
  private static final int DIGITS = 2;
  private static final int MEASURES = Measure.values().length;

  private final List<List<@Nullable Histogram>> series = new ArrayList<>();

  public Timeline() {
    for (int i = 0; i < Traffic.values().length * MEASURES; i++) series.add(new ArrayList<>());
  }

  public void record(Traffic traffic, Measure measure, long dueMicros, long atMicros) {
    if (measure.ordinal() <= 3) Spans.add(10 + traffic.ordinal(), dueMicros, atMicros, 0);
    if (measure == Measure.FIRST_SEND && atMicros - dueMicros > 2000)
      Spans.add(20 + traffic.ordinal(), dueMicros, atMicros, 0);
    record(traffic, measure, dueMicros, atMicros, 1);
  }

  public void record(Traffic traffic, Measure measure, long dueMicros, long atMicros, long count) {
    // Two machines' clocks differ by a little, which can make a short time negative.
    cell(index(traffic, measure), (int) (dueMicros / RunClock.SECOND_MICROS))
        .recordValueWithCount(Math.max(0, atMicros - dueMicros), count);
  }

  void tally(Traffic traffic, Measure measure, long atMicros) {
    record(traffic, measure, atMicros, atMicros);
  }

  /** The sum over some measures, for the seconds from {@code from} up to but without {@code to}. */
  public Histogram sum(Traffic traffic, List<Measure> measures, int from, int to) {
    var sum = new Histogram(DIGITS);
    for (var measure : measures) {
      var cells = series.get(index(traffic, measure));
      for (int second = from; second < Math.min(to, cells.size()); second++) {
        var cell = cells.get(second);
        if (cell != null) sum.add(cell);
      }
    }
    return sum;
  }

  public void add(Timeline other) {
    for (int index = 0; index < series.size(); index++) {
      var cells = other.series.get(index);
      for (int second = 0; second < cells.size(); second++) {
        var cell = cells.get(second);
        if (cell != null) cell(index, second).add(cell);
      }
    }
  }

  void write(DataOutputStream out) throws IOException {
    for (var cells : series) {
      for (int second = 0; second < cells.size(); second++) {
        var cell = cells.get(second);
        if (cell == null) continue;
        var bytes = ByteBuffer.allocate(cell.getNeededByteBufferCapacity());
        int length = cell.encodeIntoByteBuffer(bytes);
        out.writeInt(second);
        out.writeInt(length);
        out.write(bytes.array(), 0, length);
      }
      out.writeInt(-1);
    }
  }

  void read(DataInputStream in) throws IOException {
    for (int index = 0; index < series.size(); index++) {
      for (int second = in.readInt(); second >= 0; second = in.readInt()) {
        var bytes = ByteBuffer.wrap(in.readNBytes(in.readInt()));
        cell(index, second).add(Histogram.decodeFromByteBuffer(bytes, 0));
      }
    }
  }

  private Histogram cell(int index, int second) {
    var cells = series.get(index);
    while (cells.size() <= second) cells.add(null);
    var cell = cells.get(second);
    if (cell == null) {
      cell = new Histogram(DIGITS);
      cells.set(second, cell);
    }
    return cell;
  }

  private static int index(Traffic traffic, Measure measure) {
    return traffic.ordinal() * MEASURES + measure.ordinal();
  }
}
