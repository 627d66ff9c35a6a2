package dev.holdfast.forum;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.holdfast.api.Call;
import dev.holdfast.api.CallRequest;
import dev.holdfast.api.CallResult;
import dev.holdfast.api.Cancellation;
import dev.holdfast.api.Context;
import dev.holdfast.api.Counter;
import dev.holdfast.api.HttpCaller;
import dev.holdfast.api.OrderedMap;
import dev.holdfast.api.PendingReply;
import dev.holdfast.api.Reply;
import dev.holdfast.api.Request;
import dev.holdfast.api.Socket;
import dev.holdfast.api.SocketMessage;
import dev.holdfast.api.Sockets;
import dev.holdfast.api.Timers;
import dev.holdfast.forum.Line.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Logs each turn that writes, and sends every line to all of its sockets. */
final class Forum {
  private static final int PAGE_LINES = 5000;

  private record Question(String name, PendingReply asker, String contentType) {}

  private record OpenCall(Call call, Question question) {}

  private final Context self;
  private final Counter length;
  private final OrderedMap<Long, String> lines;
  private final OrderedMap<String, String> names;
  private final OrderedMap<String, OpenCall> calls;
  private final Sockets members;
  private final HttpCaller<Question> oracle;
  private final Timers impatience;

  Forum(Context self) {
    this.self = self;
    length = self.counter("length");
    lines = self.map("lines", Long.class, String.class);
    names = self.map("names", String.class, String.class);
    calls = self.map("calls", String.class, OpenCall.class);
    members = self.sockets("members", this::heard, this::left);
    oracle = self.httpCaller("answered", Forums.ORACLE, Question.class, this::answered);
    impatience = self.timers("impatience", this::giveUp);
  }

  Reply join(Request request) {
    String name = request.path("name");
    if (request.query("stranger").isPresent()) {
      return Reply.problem(403, "stranger", "Strangers may not join.");
    }
    Socket socket = members.accept();
    names.put(socket.id(), name);
    append(Kind.OPENED, name, socket.id());
    return socket;
  }

  Reply ask(Request request) {
    String name = request.path("name");
    boolean isForm = request.query("form").isPresent();
    String body =
        isForm ? request.form(Words.NAME_FIELD).orElse("") : new String(request.bytes(), UTF_8);
    String type = Words.contentTypeOf(request.header(Words.KEY_HEADER).orElse(""), body);
    PendingReply asker = self.defer(millis(request, "reply"), answer(type, Words.LATE));
    var question = new Question(name, asker, type);
    CallRequest call =
        CallRequest.post("/" + self.id())
            .withHeader(Words.QUESTION_HEADER, name)
            .withDeadline(millis(request, "call"));
    call = isForm ? withFormOf(request, call) : call.withJson(name);
    calls.put(name, new OpenCall(oracle.start(call, question), question));
    impatience.set(name, millis(request, "cancel"), List.of());
    append(Kind.ASKED, name, "");
    return asker;
  }

  Reply mark(Request request) {
    append(Kind.MARKED, request.path("name"), "");
    return text(Long.toString(length.get()));
  }

  Reply log(Request request) {
    long after = request.query("after", 0, 0, Long.MAX_VALUE);
    return text(
        lines.after(after, PAGE_LINES).stream()
            .map(Map.Entry::getValue)
            .collect(joining(Line.SEPARATOR)));
  }

  private void heard(Socket socket, SocketMessage message) {
    String name = names.get(socket.id()).orElseThrow();
    switch (message.text()) {
      case Words.GLANCE ->
          members.send(socket, new Line(length.get(), Kind.GLANCED, name, "").toString());
      case Words.KICK -> members.close(socket, 4000, "As asked.");
      default -> append(Kind.SAID, name, message.text());
    }
  }

  private void left(Socket socket) {
    // The name is kept, so that a second close would show in the log.
    append(Kind.CLOSED, names.get(socket.id()).orElseThrow(), socket.id());
  }

  private void answered(Question question, CallResult result) {
    impatience.cancel(question.name());
    end(
        question,
        switch (result) {
          case CallResult.Answered it -> it.status() == 200 ? Words.DONE : Words.DECLINED;
          case CallResult.Expired it -> it.mayHaveTakenEffect() ? Words.UNKNOWN : Words.NOT_DONE;
        });
  }

  private void giveUp(String name) {
    OpenCall open = calls.get(name).orElseThrow();
    Cancellation result = self.cancel(open.call());
    end(open.question(), result == Cancellation.NO_EFFECT ? Words.NOT_DONE : Words.UNKNOWN);
  }

  private void end(Question question, String outcome) {
    boolean inTime = self.reply(question.asker(), answer(question.contentType(), outcome));
    append(inTime ? Kind.REPLIED : Kind.ENDED_LATE, question.name(), outcome);
  }

  private void append(Kind kind, String name, String detail) {
    var line = new Line(length.next(), kind, name, detail);
    lines.put(line.number(), line.toString());
    members.sendToAll(line.toString());
  }

  private static CallRequest withFormOf(Request request, CallRequest call) {
    for (String field : List.of(Words.NAME_FIELD, Words.TAG_FIELD)) {
      for (String value : request.formValues(field)) {
        call = call.withForm(field, value);
      }
    }
    return call;
  }

  private static Duration millis(Request request, String name) {
    return Duration.ofMillis(request.query(name, 1000, 1, 60_000));
  }

  private static Reply answer(String contentType, String text) {
    return Reply.bytes(200, contentType, text.getBytes(UTF_8));
  }

  private static Reply text(String text) {
    return Reply.text("text/plain", text);
  }
}
