package dev.holdfast.notebooks;

import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.Message;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.Question;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.notebooks.Records.Entry;
import dev.holdfast.notebooks.Records.Note;
import dev.holdfast.notebooks.Records.Receipt;
import java.util.Map;

/** Keeps what the notebook with the same id reports, in order, and answers its questions. */
final class Archive {
  /** The turn that an entry reports. */
  enum Kind {
    WRITE,
    HIDE,
    SHOW,
    DELETE,
    /** The answer to a question was handled. */
    COUNTED,
    /** The answer to a call was handled. */
    PRINTED,
    SEAL
  }

  static final Message<Entry> REPORT = new Message<>("archive", "report", Entry.class);

  /** Asks how many notes the archive has been asked about, this one included. */
  static final Question<Note, Receipt> COUNT =
      new Question<>("archive", "count", Note.class, Receipt.class);

  private static final int PAGE = 500;

  private final OrderedMap<Long, Entry> entries;

  Archive(Context self) {
    entries = self.map("entries", Long.class, Entry.class);
    Counter reported = self.counter("reported");
    Counter asked = self.counter("asked");
    self.on(REPORT, entry -> entries.put(reported.next(), entry));
    self.on(COUNT, note -> Receipt.of(asked.next(), note));
  }

  Reply read(Request request) {
    long after = request.query("after", 0, 0, Long.MAX_VALUE);
    return Reply.ok(entries.after(after, PAGE).stream().map(Map.Entry::getValue).toList());
  }
}
