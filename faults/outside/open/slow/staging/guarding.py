"""For the cases about callers and secrets: a club whose members' tokens are a --secret, and which lets visitors see its public parts."""

from staging.lib import scratch

# Marks for lab(). The secret "members" is a list such as "token=name token=name". Only a member may use a path under /private.
CLUB = {
    "MORE": """record Word(String by, String text) {}
record Board(long count, Word last) {}
static final Feed<Board, Word> BOARD = Feed.json("board", Board.class, Word.class, (board, word) -> new Board(board.count() + 1, word));
static final class Club { final Context self; final Counter n; final Cell<Word> last; final OrderedMap<String, String> names, notes;
    final Sockets desks; final Publisher<Word> board;
  final HttpCaller<PendingReply> asks; final Timers alarms;
  Club(Context self) { this.self = self; n = self.counter("n"); last = self.cell("last", Word.class); names = self.map("names", String.class,
      String.class); notes = self.map("notes", String.class, String.class);
    board = self.publisher(BOARD, () -> Optional.of(view()));
    desks = self.sockets("desks", (desk, message) -> say(names.get(desk.id()).orElseThrow(), message.text()), desk -> names.remove(desk.id()));
    alarms = self.timers("alarms", name -> { throw new IllegalStateException("a broken alarm"); });
    asks = self.httpCaller("asked", "provider", PendingReply.class, (who, result) -> self.reply(who, Reply.ok(say("provider",
        result instanceof CallResult.Answered it ? new String(it.bytes()) : "expired")))); }
  Board view() { return new Board(n.get(), last.get().orElse(new Word("", ""))); }
  Board say(String by, String text) { var word = new Word(by, text); n.next(); last.set(word); board.publish(word); desks.sendToAll(word); return view(); }
  Reply post(Request r) { return Reply.ok(say(r.caller().orElseThrow(), r.body(Word.class).text())); }
  Reply note(Request r) { notes.put(r.form("key").orElseThrow(), "kept"); return Reply.noContent(); }
  Reply alarm(Request r) { alarms.set(r.form("name").orElseThrow(), Duration.ofMillis(1), List.of()); return Reply.noContent(); }
  Reply ask(Request r) { PendingReply who = self.defer(Duration.ofSeconds(r.query("seconds", 30, 1, 1800)), Reply.empty(202));
    asks.start(CallRequest.post("/ask").withQuery("q", r.form("q").orElse("")).withJson(Map.of("op", "ask")), who); return who; }
  Reply tell(Request r) { ask(r); return Reply.noContent(); }
  Reply linger(Request r) { return self.defer(Duration.ofSeconds(r.query("seconds", 30, 1, 1800)), Reply.noContent()); }
  Reply sit(Request r) { String name = r.caller().orElseThrow();
    if (name.equals("visitor")) return Reply.problem(403, "members_only", "Sign in first.");
    Socket desk = desks.accept(); names.put(desk.id(), name); return desk; }
  Reply script(Request r) { return Reply.text("text/javascript", "var member = '" + r.caller().orElseThrow() + "';"); } }""",
    "DEFINE": """var members = new HashMap<String, String>();
    for (String each : app.setting("members").orElseThrow().split(" ")) members.put(each.split("=")[0], each.split("=")[1]);
    app.authenticator(knock -> knock.header("Cookie").filter(it -> it.startsWith("token=")).map(it -> it.substring(6)).or(() ->
        knock.query("token")).map(members::get)
      .or(() -> knock.path().startsWith("/private/") ? Optional.empty() : Optional.of("visitor")));
    app.type("club", Club::new).get("/clubs/{id}", (club, _) -> Reply.ok(club.view())).post("/clubs/{id}", Club::post).post("/clubs/{id}/notes",
        Club::note).post("/clubs/{id}/alarms", Club::alarm)
      .post("/clubs/{id}/ask", Club::ask).post("/clubs/{id}/tell", Club::tell).post("/clubs/{id}/linger", Club::linger).socket("/clubs/{id}/desk",
          Club::sit).watch("/clubs/{id}/board", BOARD)
      .get("/private/{id}/me.js", Club::script).socket("/private/{id}/desk", Club::sit).watch("/private/{id}/board", BOARD).list("/private/all");""",
}


class Secret:
    """The file of the secret "members", which is replaced in one step."""

    def __init__(s, text):
        s.file = scratch() / "members"
        s.set(text)
        s.flags = ["--secret", f"members={s.file}"]

    def set(s, text):
        draft = s.file.with_suffix(".new")
        draft.write_text(text)
        draft.rename(s.file)


def knows(rig, token):
    """The statuses that the nodes give to a member's request with this token."""
    return {rig.ask(n, "GET", f"/private/a/me.js?token={token}")[0] for n in rig.up()}
