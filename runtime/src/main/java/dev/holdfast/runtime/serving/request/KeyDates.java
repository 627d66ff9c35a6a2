package dev.holdfast.runtime.serving.request;

import dev.holdfast.replication.log.Changes;
import dev.holdfast.replication.wire.Decoder;
import dev.holdfast.replication.wire.Encoder;
import dev.holdfast.runtime.app.Problems;
import dev.holdfast.runtime.object.turn.ObjectHost;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.runtime.port.RequestDetails;
import dev.holdfast.runtime.port.RequestDetails.Detail;
import dev.holdfast.runtime.port.Response;
import dev.holdfast.runtime.state.Head;
import dev.holdfast.runtime.state.Layout;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A shard forgets keys, but never their dates. The date in a key's text, or else in its request, is
 * logged before the key is, and an unknown key is refused if a dropped generation may have had one
 * of that date. So no dated key runs twice. The clock only chooses where the record may be coarse,
 * which can refuse a new key but never admit an old one. For any thread.
 */
public final class KeyDates {
  private static final int FIRST_FORMAT = 8;
  private static final String PREFIX = "hf-";
  private static final Pattern DATED = Pattern.compile(PREFIX + "([0-9]{1,15})-[0-9a-f]{32}");

  /** The detail that has the date of a caller's own key. No header can have this name. */
  private static final String DETAIL = ":key-time";

  /** Dates that are ahead are kept singly, or a client could have those of others refused. */
  private static final int SPANS_MAX = 1024;

  /** Of a key's hour: the five minutes by which a right date may be ahead. */
  private static final int LEADS_PER_LIFE = 12;

  /** Of a key's hour: the minute for which a busy shard logs dates in advance. */
  private static final int REACHES_PER_LIFE = 60;

  private final ObjectHost host;
  private volatile Dates dates;

  /** The dates that were admitted in a generation, in the one before it, and in all before that. */
  private record Dates(long generation, DateSpans present, DateSpans former, DateSpans dropped) {
    static final Dates NONE = new Dates(0, DateSpans.NONE, DateSpans.NONE, DateSpans.NONE);

    static Dates read(Decoder in) {
      return new Dates(in.number(), DateSpans.read(in), DateSpans.read(in), DateSpans.read(in));
    }

    byte[] encode() {
      var out = new Encoder().number(generation);
      present.write(out);
      former.write(out);
      dropped.write(out);
      return out.toBytes();
    }

    boolean admits(long date) {
      return !dropped.has(date) && (present.has(date) || former.has(date));
    }
  }

  KeyDates(ObjectHost host, Head head) {
    this.host = host;
    dates = head.record(Layout.KEY_DATES).map(Dates::read).orElse(Dates.NONE);
  }

  /** Returns the date in the text of a key that one of the clients made. */
  public static OptionalLong dateOf(String key) {
    if (!key.startsWith(PREFIX)) {
      return OptionalLong.empty();
    }
    Matcher dated = DATED.matcher(key);
    return dated.matches() ? OptionalLong.of(Long.parseLong(dated.group(1))) : OptionalLong.empty();
  }

  /** Returns a change whose owner will know the time at which its caller first sent its key. */
  public static ObjectRequest dated(ObjectRequest change, long millis) {
    return change.withDetail(DETAIL, Long.toString(millis));
  }

  /** Returns the date that a request's key counts as having. */
  public static OptionalLong dateOf(ObjectRequest request) {
    OptionalLong inText = dateOf(Objects.requireNonNull(request.idempotencyKey()));
    RequestDetails details = request.details();
    if (inText.isPresent() || details == null) {
      return inText;
    }
    return details.find(DETAIL).map(Detail::value).stream().mapToLong(Long::parseLong).findAny();
  }

  /**
   * Returns null if a key that was not found may run, and otherwise its refusal.
   *
   * @param generation the present one, as read after the search for the key
   */
  @Nullable Response admit(OptionalLong date, long generation) {
    Dates known = dates;
    return date.isEmpty() || (known.generation >= generation && known.admits(date.getAsLong()))
        ? null
        : admitAnew(date.getAsLong(), generation);
  }

  private synchronized @Nullable Response admitAnew(long date, long generation) {
    long nowMillis = host.ports().clock().clusterMillis();
    long lifeMillis = TimeUnit.NANOSECONDS.toMillis(host.limits().keyLifeNanos());
    Dates known = dates;
    while (known.generation < generation) {
      DateSpans dropped = known.dropped.with(known.former).coarsenedBefore(nowMillis - lifeMillis);
      known = new Dates(known.generation + 1, DateSpans.NONE, known.present, dropped);
    }
    dates = known;
    if (known.dropped.has(date)) {
      return Problems.KEY_FORGOTTEN;
    }
    if (known.admits(date) || host.ports().format().getAsInt() < FIRST_FORMAT) {
      return null;
    }

    long latestMillis = nowMillis + lifeMillis / LEADS_PER_LIFE;
    boolean isAhead = date > latestMillis;
    if (isAhead
        && known.present.count() + known.former.count() + known.dropped.count() >= SPANS_MAX) {
      return Problems.KEY_AHEAD;
    }
    long reachMillis = isAhead ? 0 : lifeMillis / REACHES_PER_LIFE;
    DateSpans present = known.present.with(date, reachMillis).coarsenedBefore(latestMillis);
    known = new Dates(known.generation, present, known.former, known.dropped);
    host.logBeforeNextTurn(new Changes().put(Layout.KEY_DATES.bytes(), known.encode()).toBytes());
    // Only now, or another worker's key of this date could be logged first.
    dates = known;
    return null;
  }
}
