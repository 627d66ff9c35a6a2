package dev.holdfast.runtime.serving.request;

import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An immutable set of dates, in milliseconds. It stays small by gaining dates, and loses none. */
final class DateSpans {
  static final DateSpans NONE = new DateSpans(List.of());

  /** So many are kept apart, so that a wrong clock's dates do not join the right ones. */
  private static final int PAST_SPANS_MAX = 8;

  /** In order, with a gap after each. */
  private final List<Span> spans;

  private record Span(long first, long last) {}

  private DateSpans(List<Span> spans) {
    this.spans = spans;
  }

  static DateSpans through(long last) {
    return new DateSpans(List.of(new Span(0, last)));
  }

  static DateSpans read(Decoder in) {
    var spans = new ArrayList<Span>();
    long last = 0;
    for (long left = in.number(); left > 0; left--) {
      long first = last + in.number();
      last = first + in.number();
      spans.add(new Span(first, last));
    }
    return new DateSpans(spans);
  }

  void write(Encoder out) {
    out.number(spans.size());
    long last = 0;
    for (Span span : spans) {
      out.number(span.first - last).number(span.last - span.first);
      last = span.last;
    }
  }

  int count() {
    return spans.size();
  }

  boolean has(long date) {
    Span span = lastFrom(date);
    return span != null && date <= span.last;
  }

  /**
   * Adds a date. A span that ends within {@code reachMillis} before it takes it in, and grows past
   * it by its own length, up to that reach, so that a stream of dates seldom changes the set.
   */
  DateSpans with(long date, long reachMillis) {
    Span before = lastFrom(date);
    Span added =
        before == null || date - before.last > reachMillis
            ? new Span(date, date)
            : new Span(before.first, date + Math.min(date - before.first, reachMillis));
    return with(new DateSpans(List.of(added)));
  }

  DateSpans with(DateSpans others) {
    var union = new ArrayList<Span>();
    for (Span next :
        Stream.concat(spans.stream(), others.spans.stream())
            .sorted(Comparator.comparingLong(Span::first))
            .toList()) {
      if (union.isEmpty() || union.getLast().last < next.first) {
        union.add(next);
      } else {
        Span before = union.removeLast();
        union.add(new Span(before.first, Math.max(before.last, next.last)));
      }
    }
    return new DateSpans(union);
  }

  /** Fills the narrowest gaps before {@code limit}, until few spans are left there. */
  DateSpans coarsenedBefore(long limit) {
    var kept = new ArrayList<>(spans);
    long past = spans.stream().filter(span -> span.first <= limit).count();
    for (; past > PAST_SPANS_MAX; past--) {
      int narrowest = 1;
      for (int at = 2; at < past; at++) {
        if (gapBefore(kept, at) < gapBefore(kept, narrowest)) {
          narrowest = at;
        }
      }
      long last = kept.remove(narrowest).last;
      kept.set(narrowest - 1, new Span(kept.get(narrowest - 1).first, last));
    }
    return new DateSpans(kept);
  }

  private static long gapBefore(List<Span> spans, int at) {
    return spans.get(at).first - spans.get(at - 1).last;
  }

  /** Returns the last span that begins no later than {@code date}. */
  private @Nullable Span lastFrom(long date) {
    Span found = null;
    for (int at = 0; at < spans.size() && spans.get(at).first <= date; at++) {
      found = spans.get(at);
    }
    return found;
  }
}
