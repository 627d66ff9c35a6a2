package dev.holdfast.simulator;

import static dev.holdfast.simulator.core.Promise.SOCKETS;
import static dev.holdfast.simulator.core.Time.seconds;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.holdfast.runtime.app.AppDefinition;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.simulator.world.Cluster;
import dev.holdfast.simulator.world.NodeProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** The sockets of one {@link Hall}, and the judge of their order, losses, repeats and closes. */
final class HallVisits {
  static final AppDefinition HALLS = AppDefinition.of(Hall::define, Map.of());
  private static final byte[] NO_BODY = {};

  final List<Visit> all = new ArrayList<>();
  private final List<String> posts = new ArrayList<>();
  private final Cluster cluster;

  final class Visit {
    final String name = all.size() + "/";
    final NodeProcess node;
    final HallGuest guest;
    private final List<String> said = new ArrayList<>();

    /** What anybody has said since this socket opened. */
    private final List<String> due = new ArrayList<>();

    private Visit(NodeProcess node) {
      this.node = node;
      var route = (Routed.ToSocket) HALLS.router().route("GET", "/halls/h/live", NO_BODY, null);
      guest = new HallGuest(node, route);
    }

    boolean isOpen() {
      return guest.status == 101 && guest.closeCode == 0 && !node.isDead();
    }

    boolean hasHeardItself() {
      return echoes().equals(said);
    }

    void post(int bytes) {
      if (isOpen()) {
        String post = name + said.size();
        said.add(post);
        posts.add(post);
        open().forEach(it -> it.due.add(post));
        guest.say("post " + post + " " + bytes);
      }
    }

    private List<String> echoes() {
      return guest.heard.stream().filter(it -> it.startsWith(name)).toList();
    }
  }

  HallVisits(Cluster cluster) {
    this.cluster = cluster;
  }

  Visit join(NodeProcess node) {
    all.add(new Visit(node));
    return all.getLast();
  }

  List<Visit> open() {
    return all.stream().filter(Visit::isOpen).toList();
  }

  /** All who heard a message heard the same one next, and each speaker's come in its order. */
  void judgeOrder() {
    var successors = new HashMap<String, String>();
    for (Visit visit : all) {
      List<String> heard = visit.guest.heard;
      List<String> echoes = visit.echoes();
      SOCKETS.check(
          Set.copyOf(heard).size() == heard.size()
              && echoes.equals(visit.said.subList(0, echoes.size())),
          () -> visit.name + " heard " + heard);
      for (int i = 1; i < heard.size(); i++) {
        String next = heard.get(i);
        String other = successors.computeIfAbsent(heard.get(i - 1), _ -> next);
        SOCKETS.check(next.equals(other), () -> visit.name + " heard " + next + " for " + other);
      }
    }
  }

  /** An open socket has heard itself, and all that was said in its time and that anybody heard. */
  void judgeSurvivors() {
    var saved = Set.copyOf(all.stream().flatMap(it -> it.guest.heard.stream()).toList());
    for (Visit visit : open()) {
      var missed = new ArrayList<>(visit.due);
      missed.retainAll(saved);
      missed.removeAll(Set.copyOf(visit.guest.heard));
      SOCKETS.check(missed.isEmpty(), () -> visit.name + " missed " + missed);
      SOCKETS.check(visit.hasHeardItself(), () -> visit.name + " did not hear itself");
    }
    SOCKETS.check(haveHeardTheLast(), () -> "not all have heard " + posts.getLast() + " last");
  }

  boolean haveHeardTheLast() {
    return open().stream()
        .map(it -> it.guest.heard)
        .allMatch(heard -> !heard.isEmpty() && heard.getLast().equals(posts.getLast()));
  }

  /** All leave. A handshake that got no 101 may yet have opened, and must then be closed too. */
  void judgeCloses(long withinNanos) {
    NodeProcess asked = open().getLast().node;
    open().forEach(it -> it.guest.leave());
    cluster.scheduler().runFor(withinNanos);
    var answers = new ArrayList<String>();
    var routed = (Routed.ToObject) HALLS.router().route("GET", "/halls/h", NO_BODY, null);
    asked.post(
        node -> node.submit(routed.request(), it -> answers.add(new String(it.body(), UTF_8))));
    cluster.scheduler().runUntil(() -> !answers.isEmpty(), seconds(10));
    long opened = all.stream().filter(it -> it.guest.status == 101).count();
    SOCKETS.check(
        LongStream.rangeClosed(opened, all.size())
            .anyMatch(count -> answers.contains(count + " came, " + count + " left")),
        () -> opened + " of " + all.size() + " sockets opened, and the hall says " + answers);
  }
}
