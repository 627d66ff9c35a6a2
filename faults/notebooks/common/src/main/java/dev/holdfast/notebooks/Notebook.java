package dev.holdfast.notebooks;

import dev.holdfast.api.Calls;
import dev.holdfast.api.Cell;
import dev.holdfast.api.Context;
import dev.holdfast.api.Feed;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Publisher;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Sender;
import dev.holdfast.notebooks.Archive.Kind;
import dev.holdfast.notebooks.Records.Change;
import dev.holdfast.notebooks.Records.Cover;
import dev.holdfast.notebooks.Records.Entry;
import dev.holdfast.notebooks.Records.Note;
import dev.holdfast.notebooks.Records.Page;
import dev.holdfast.notebooks.Records.PrintJob;
import dev.holdfast.notebooks.Records.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A few notes under their titles. Every request for a change carries a token of its own, and the
 * cover names the last one, so each answer says which state it came from. Every saved turn also
 * reports itself to the notebook's {@link Archive}, where its history outlasts deletion.
 */
final class Notebook {
  /** How a write's handler ends, once it has made its changes. */
  enum Ending {
    SUCCEED,
    /** Answers 408, which keeps the changes, and which a client must not take for "not run". */
    COMPLAIN,
    THROW
  }

  record Draft(String token, String title, String text, long amount, Ending ending) {}

  record Visibility(String token, boolean hidden) {}

  record Token(String token) {}

  record Printed(String token) {}

  static final Feed<Page, Change> FEED =
      Feed.json("feed", Page.class, Change.class, Notebook::apply);

  private static final int NOTES_MAX = 6;
  private static final Reply MISSING = Reply.notFound("There is no such notebook.");

  private final Context self;
  private final Cell<Cover> cover;
  private final Cell<Boolean> sealed;
  private final OrderedMap<String, Note> notes;
  private final Publisher<Change> watchers;
  private final Sender<Entry> archive;
  private final Sender<Note> questions;
  private final Calls<PrintJob> printer;

  Notebook(Context self) {
    this.self = self;
    cover = self.cell("cover", Cover.class);
    sealed = self.cell("sealed", Boolean.class);
    notes = self.map("notes", String.class, Note.class);
    watchers = self.publisher(FEED, () -> page().filter(page -> !page.cover().hidden()));
    archive = self.sender(Archive.REPORT);
    questions = self.asker("counted", Archive.COUNT, this::counted);
    printer = self.calls("printed", "printer", PrintJob.class, Printed.class, this::printed);
  }

  Reply read(Request request) {
    return page().map(Reply::ok).orElse(MISSING);
  }

  Reply write(Draft draft) {
    requireUnsealed();
    Optional<Note> old = notes.get(draft.title());
    long count = cover.get().map(Cover::notes).orElse(0L) + (old.isPresent() ? 0 : 1);
    if (count > NOTES_MAX) {
      return Reply.problem(409, "full", "The notebook has no room for another title.");
    }
    long revision = old.map(Note::revision).orElse(0L) + 1;
    Note note =
        Note.of(
            draft.token(), draft.title(), draft.text(), draft.amount(), revision, old, fillsNew());
    notes.put(note.title(), note);
    Change change =
        change(draft.token(), cover.get().map(Cover::hidden).orElse(false), count, note);
    report(Kind.WRITE, draft.token(), 0, note);
    questions.send(self.id(), note);
    printer.post("/jobs", PrintJob.of(self.id(), note));
    return switch (draft.ending()) {
      case SUCCEED -> Reply.ok(change);
      case COMPLAIN -> Reply.problem(408, "late", "The note is late, but it was kept.");
      case THROW -> throw new IllegalStateException("the request asked for this failure");
    };
  }

  /** Withdraws the feed's view, or offers it again. The notebook can be read either way. */
  Reply setVisibility(Visibility wanted) {
    requireUnsealed();
    Optional<Cover> old = cover.get();
    if (old.isEmpty()) {
      return MISSING;
    }
    report(wanted.hidden() ? Kind.HIDE : Kind.SHOW, wanted.token(), 0);
    return Reply.ok(change(wanted.token(), wanted.hidden(), old.get().notes(), null));
  }

  Reply delete(Request request) {
    requireUnsealed();
    String token = request.body(Token.class).token();
    if (cover.get().isEmpty()) {
      return MISSING;
    }
    report(Kind.DELETE, token, 0);
    self.delete();
    return Reply.noContent();
  }

  /**
   * Ends the notebook's history, so that a request whose client has given up cannot add to it after
   * the check has read the archive. An archive that has this entry has every change.
   */
  Reply seal(Request request) {
    sealed.set(true);
    report(Kind.SEAL, request.body(Token.class).token(), 0);
    return Reply.noContent();
  }

  /**
   * The busy notebooks leave new components empty, as the guide advises, and so must be served by
   * either jar. The others fill them at once, and an old owner must then refuse them.
   */
  private boolean fillsNew() {
    return !self.id().startsWith("lasting") && !self.id().startsWith("changing");
  }

  private void requireUnsealed() {
    if (sealed.get().isPresent()) {
      throw new IllegalStateException("the notebook is sealed");
    }
  }

  private void counted(Note asked, Receipt receipt) {
    report(Kind.COUNTED, receipt.note().token(), receipt.serial(), asked, receipt.note());
  }

  private void printed(PrintJob job, Printed answer) {
    report(Kind.PRINTED, answer.token(), 0, job.note());
  }

  private Change change(String token, boolean hidden, long count, @Nullable Note note) {
    long changes = cover.get().map(Cover::changes).orElse(0L) + 1;
    Cover next = Cover.of(token, hidden, count, changes, cover.get(), fillsNew());
    cover.set(next);
    Change change = Change.of(next, note);
    watchers.publish(change);
    return change;
  }

  private void report(Kind kind, String token, long serial, Note... seen) {
    archive.send(self.id(), Entry.of(kind, token, serial, List.of(seen)));
  }

  private Optional<Page> page() {
    // One more than can exist, so that a note which should be gone is shown too.
    List<Note> all = notes.first(NOTES_MAX + 1).stream().map(Map.Entry::getValue).toList();
    return cover.get().map(it -> Page.of(Records.VERSION, it, all));
  }

  private static Page apply(Page page, Change change) {
    var all = new ArrayList<>(page.notes());
    Note note = change.note();
    if (note != null) {
      all.removeIf(old -> old.title().equals(note.title()));
      all.add(note);
    }
    return Page.of(page.madeBy(), change.cover(), all);
  }
}
