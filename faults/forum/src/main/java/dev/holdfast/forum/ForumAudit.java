package dev.holdfast.forum;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.forum.Line.Kind;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Compares what outsiders saw of one forum with its final log. Each method says what is wrong, if
 * anything. The simulator and {@code holdfast check} share it.
 */
public final class ForumAudit {
  private final List<Line> log;
  private final Map<String, List<Line>> byName = new TreeMap<>();

  /** Takes the whole log. */
  public ForumAudit(List<Line> log) {
    this.log = log;
    log.forEach(line -> byName.computeIfAbsent(line.name(), _ -> new ArrayList<>()).add(line));
  }

  /** Returns a socket that has not been closed, or a question whose call has not ended. */
  public Optional<Line> unfinished() {
    return log.stream()
        .filter(line -> endsOf(line).isPresent() && endsOf(line).get() == 0)
        .findFirst();
  }

  /** Each socket is closed once, and each question is asked and ended once. */
  public Optional<String> faultInLog() {
    for (int i = 0; i < log.size(); i++) {
      Line line = log.get(i);
      if (line.number() != i + 1 || endsOf(line).orElse(1L) != 1) {
        return Optional.of("the log's line " + (i + 1) + " is one of " + linesOf(line.name()));
      }
    }
    return Optional.empty();
  }

  /**
   * A socket hears the log from its own opening until before its close, with no gap and no repeat,
   * and what it says is logged once and in order.
   *
   * @param said how many sayings it sent
   * @param lastedThrough if it stayed open until all was quiet, the log's length then, or else 0
   */
  public Optional<String> faultInSocket(
      String name, int said, List<Line> heard, long lastedThrough) {
    long last = 0;
    for (Line line : heard) {
      boolean isGlance = line.kind() == Kind.GLANCED;
      if (line.number() > log.size()
          || !(isGlance || line.equals(log.get((int) line.number() - 1)))) {
        return Optional.of(name + " heard " + line + ", which the log does not have");
      }
      boolean isOwnOpening = line.kind() == Kind.OPENED && line.name().equals(name);
      if (isGlance
          ? line.number() != last
          : last == 0 ? !isOwnOpening : line.number() != last + 1) {
        return Optional.of(name + " heard " + line + " after line " + last);
      }
      if (line.kind() == Kind.CLOSED && line.detail().equals(heard.getFirst().detail())) {
        return Optional.of(name + " heard of its own close, in " + line);
      }
      last = line.number();
    }
    int logged = 0;
    boolean isClosed = false;
    for (Line line : linesOf(name)) {
      isClosed = line.kind() == Kind.CLOSED || (isClosed && line.kind() != Kind.OPENED);
      if (line.kind() == Kind.SAID
          && (isClosed || !line.detail().equals(Integer.toString(++logged)))) {
        return Optional.of("the log has " + line + " out of its turn");
      }
    }
    if (logged > said || (lastedThrough > 0 && (logged < said || last < lastedThrough))) {
      return Optional.of(
          "%s said %d, of which %d are logged, and heard up to line %d of %d"
              .formatted(name, said, logged, last, lastedThrough));
    }
    return Optional.empty();
  }

  /** Every attempt at a question gets the one answer that the forum has logged. */
  public Optional<String> faultInAnswer(String name, String answer) {
    List<Line> lines = linesOf(name);
    boolean isRight =
        lines.size() == 2
            && answer.equals(
                lines.getLast().kind() == Kind.REPLIED ? lines.getLast().detail() : Words.LATE);
    return isRight
        ? Optional.empty()
        : Optional.of(name + " was told \"" + answer + "\" of " + lines);
  }

  /** A question's header and body reach its handler, and each answer has the handler's header. */
  public static Optional<String> faultInContentType(String name, String contentType) {
    return contentType.equals(Words.contentTypeOf(name, name))
        ? Optional.empty()
        : Optional.of(name + " was answered with the content type " + contentType);
  }

  /** Each attempt at a question's call has its name as JSON, or else the form that was sent. */
  public static Optional<String> faultInCall(String name, String contentType, String body) {
    boolean isRight =
        Words.isForm(name)
            ? contentType.equals(Words.FORM_TYPE)
                && fieldsOf(body).equals(fieldsOf(Words.bodyOf(name)))
            : contentType.equals("application/json") && body.equals('"' + name + '"');
    return isRight
        ? Optional.empty()
        : Optional.of("the call for " + name + " came as " + contentType + ": " + body);
  }

  /** A call on which the oracle acted is logged, and its author was not told that it had failed. */
  public Optional<String> faultInEffect(String name) {
    List<Line> lines = linesOf(name);
    boolean isRight =
        lines.size() == 2 && List.of(Words.DONE, Words.UNKNOWN).contains(lines.getLast().detail());
    return isRight ? Optional.empty() : Optional.of("the oracle acted on " + name + " of " + lines);
  }

  /** Returns how often what a line began was ended, if it began anything. */
  private Optional<Long> endsOf(Line line) {
    Stream<Line> same = linesOf(line.name()).stream();
    return switch (line.kind()) {
      case OPENED ->
          Optional.of(
              same.filter(it -> it.kind() == Kind.CLOSED && it.detail().equals(line.detail()))
                  .count());
      case ASKED -> Optional.of(same.count() - 1);
      default -> Optional.empty();
    };
  }

  private static List<List<String>> fieldsOf(String form) {
    return Stream.of(form.split("&", -1))
        .map(
            pair -> Stream.of(pair.split("=", -1)).map(it -> URLDecoder.decode(it, UTF_8)).toList())
        .toList();
  }

  private List<Line> linesOf(String name) {
    return byName.getOrDefault(name, List.of());
  }
}
