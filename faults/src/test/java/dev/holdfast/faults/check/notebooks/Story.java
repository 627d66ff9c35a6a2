package dev.holdfast.faults.check.notebooks;

import static dev.holdfast.faults.history.Operation.DELETE;
import static dev.holdfast.faults.history.Operation.LIST;
import static dev.holdfast.faults.history.Operation.READ;
import static dev.holdfast.faults.history.Operation.READ_ARCHIVE;
import static dev.holdfast.faults.history.Operation.SET_VISIBILITY;
import static dev.holdfast.faults.history.Operation.WRITE;
import static dev.holdfast.faults.history.Outcome.REFUSED;
import static dev.holdfast.faults.history.Outcome.SUCCEEDED;

import dev.holdfast.faults.check.Judge;
import dev.holdfast.faults.check.Promise;
import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Invocation;
import dev.holdfast.faults.history.Event.Payment;
import dev.holdfast.faults.history.Event.Update;
import dev.holdfast.faults.history.Event.Upgraded;
import dev.holdfast.faults.history.Operation;
import dev.holdfast.faults.history.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A short and blameless record of the notebook {@code n}, for tests to spoil. Each invocation takes
 * 10 units of time, and JSON is written with single quotes.
 *
 * <pre>
 *   at   token  jar  what
 *   100  t1     1    writes the note "a". Its answers are dropped by the deletion
 *   200  t2     1    deletes the notebook
 *   300  t3     2    writes the note "b"
 *   400  t4     1    writes "b" again, and must keep the second jar's component
 *   500  t5     2    hides the notebook
 *   600  t6     2    shows it again
 *   700              the upgrade is complete
 * </pre>
 */
final class Story {
  static final String N1 = note("t1", "a", 1);
  static final String N3 = note("t3", "b", 1);
  static final String N4 = note("t4", "b", 2);
  static final String C1 = cover("t1", false, 1);
  static final String C3 = cover("t3", false, 1);
  static final String C4 = cover("t4", false, 2);
  static final String C5 = cover("t5", true, 3);
  static final String C6 = cover("t6", false, 4);
  static final String COUNTED_3 = entry("COUNTED", "t3", 2, 2, N3, N3);
  static final String COUNTED_4 = entry("COUNTED", "t4", 2, 3, N4, N4);
  static final String PRINTED_4 = entry("PRINTED", "t4", 2, 0, N4);
  static final String SEAL = entry("SEAL", "t7", 2, 0);

  private final List<Event> season = new ArrayList<>();
  private final List<Event> faults = new ArrayList<>(List.of(new Upgraded(700)));
  private String archive =
      String.join(
          ",",
          entry("WRITE", "t1", 1, 0, N1),
          entry("DELETE", "t2", 1, 0),
          entry("WRITE", "t3", 2, 0, N3),
          entry("WRITE", "t4", 1, 0, N4),
          entry("HIDE", "t5", 2, 0),
          entry("SHOW", "t6", 2, 0),
          COUNTED_3,
          COUNTED_4,
          PRINTED_4,
          entry("PRINTED", "t3", 2, 0, N3),
          SEAL);

  Story() {
    invoke(100, WRITE, draft("t1", "a"), SUCCEEDED, 0, change(C1, N1));
    invoke(200, DELETE, "{'token':'t2'}", SUCCEEDED, 0, "null");
    invoke(300, WRITE, draft("t3", "b"), SUCCEEDED, 0, change(C3, N3));
    invoke(400, WRITE, draft("t4", "b"), SUCCEEDED, 0, change(C4, N4));
    invoke(500, SET_VISIBILITY, "{'token':'t5','hidden':true}", SUCCEEDED, 0, change(C5, "null"));
    invoke(600, SET_VISIBILITY, "{'token':'t6','hidden':false}", SUCCEEDED, 0, change(C6, "null"));
    print(120, "k1", N1).print(320, "k3", N3).print(420, "k4", N4);
  }

  static String draft(String token, String title) {
    return "{'token':'%s','title':'%s','text':'\\ud83d\\ude00','amount':7,'ending':'SUCCEED'}"
        .formatted(token, title);
  }

  static String note(String token, String title, int revision) {
    return "{'token':'%s','title':'%s','text':'\\ud83d\\ude00','amount':7,'revision':%d}"
        .formatted(token, title, revision);
  }

  static String cover(String token, boolean hidden, int changes) {
    return "{'token':'%s','hidden':%b,'notes':1,'changes':%d}".formatted(token, hidden, changes);
  }

  /** Adds the component that only one jar has. */
  static String signed(String value, int jar, String token) {
    return value.replace(
        "}", ",'writtenByV%d':%s}".formatted(jar, token == null ? null : "'" + token + "'"));
  }

  static String change(String cover, String note) {
    return "{'cover':%s,'note':%s}".formatted(cover, note);
  }

  static String page(int jar, String cover, String... notes) {
    return "{'madeBy':%d,'cover':%s,'notes':[%s]}".formatted(jar, cover, String.join(",", notes));
  }

  static String entry(String kind, String token, int jar, int serial, String... notes) {
    return "{'kind':'%s','token':'%s','madeBy':%d,'serial':%d,'notes':[%s]}"
        .formatted(kind, token, jar, serial, String.join(",", notes));
  }

  Story invoke(
      long at, Operation operation, String request, Outcome outcome, int status, String response) {
    return add(invocation(at, operation, request, outcome, status, response));
  }

  /** Changes what the client said of the invocation that began at this time. */
  Story answer(long at, Outcome outcome, int status) {
    var old = (Invocation) season.stream().filter(it -> it.start() == at).findAny().orElseThrow();
    return without(at).invoke(at, old.operation(), old.request(), outcome, status, "{}");
  }

  Story without(long at) {
    season.removeIf(event -> event.start() == at);
    return this;
  }

  Story read(long at, String page) {
    return invoke(at, READ, "", SUCCEEDED, 0, page);
  }

  Story notFound(long at) {
    return invoke(at, READ, "", REFUSED, 404, "{}");
  }

  Story list(long at, String ids) {
    return invoke(at, LIST, "", SUCCEEDED, 0, ids);
  }

  Story print(long at, String key, String note) {
    return add(
        new Payment(at, at, "/jobs", key, json("{'notebook':'n','note':" + note + "}"), 200, ""));
  }

  /** Shows a whole view to the watcher that began at a time, which is also its number. */
  Story view(long began, long at, int version, String page) {
    return update(began, at, "{'version':%d,'view':%s}".formatted(version, page));
  }

  Story changes(long began, long at, int from, String... changes) {
    return update(
        began,
        at,
        "{'from':%d,'version':%d,'changes':[%s]}"
            .formatted(from, from + changes.length, String.join(",", changes)));
  }

  /** Puts any number of entries in the place of some that the archive has. */
  Story archive(String old, String... entries) {
    String spoilt =
        ("," + archive)
            .replace("," + old, entries.length == 0 ? "" : "," + String.join(",", entries));
    archive = spoilt.substring(1);
    return this;
  }

  Story add(Event event) {
    season.add(event);
    return this;
  }

  Story fault(Event event) {
    faults.add(event);
    return this;
  }

  List<Event> events() {
    var all = new ArrayList<>(season);
    all.add(invocation(9000, READ_ARCHIVE, "", SUCCEEDED, 0, "[" + archive + "]"));
    return all;
  }

  Set<Promise> broken() {
    var judge = new Judge(faults);
    judge.judgeNotebooks(events());
    return judge.findings().counts().keySet();
  }

  private Story update(long began, long at, String message) {
    return add(new Update(began, at, "java", "n", began, json(message)));
  }

  private static Invocation invocation(
      long at, Operation operation, String request, Outcome outcome, int status, String response) {
    return new Invocation(
        at, at + 10, "java", operation, "n", "", json(request), outcome, status, json(response));
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
