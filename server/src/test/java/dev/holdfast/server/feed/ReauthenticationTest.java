package dev.holdfast.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.api.Authenticator;
import dev.holdfast.runtime.app.CallerCheck;
import dev.holdfast.runtime.app.Routed;
import dev.holdfast.runtime.port.ObjectAddress;
import dev.holdfast.runtime.port.ObjectRequest;
import dev.holdfast.server.feed.Reauthentication.Lease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

class ReauthenticationTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Routed.ToFeed SIGN =
      new Routed.ToFeed(new ObjectAddress("sign", "s"), "sign");

  private final List<String> ended = new ArrayList<>();
  private final List<String> asked = new ArrayList<>();
  private Reauthentication watches = new Reauthentication(MINUTE, 100 << 20);
  private Authenticator authenticator =
      knock -> {
        asked.add(knock.header("Token").orElseThrow());
        return Optional.of("somebody");
      };

  @Test
  void aCrowdThatJoinedAtOnceIsCheckedWithinEachMinuteAndNeverAllAtOnce() {
    for (int i = 0; i < 50_000; i++) {
      watch("t" + i);
    }

    for (int second = 1; second <= 120; second++) {
      int before = asked.size();
      checkAt(second);
      assertThat(asked.size() - before).isLessThan(2_200);
      if (second % 60 == 0) {
        assertThat(new HashSet<>(asked)).hasSize(50_000);
        asked.clear();
      }
    }

    assertThat(ended).isEmpty();
  }

  @Test
  void theAuthenticatorIsShownTheRequestThatBeganTheWatch() {
    var seen = new ArrayList<Object>();
    authenticator =
        knock -> {
          seen.addAll(List.of(knock.method(), knock.path()));
          List.of(
                  knock.objectId(),
                  knock.query("q"),
                  knock.header("TOKEN"),
                  knock.header("empty"),
                  knock.header("oken"))
              .forEach(it -> seen.add(it.orElse("none")));
          return Optional.of("somebody");
        };
    watch("a: b");

    checkAt(60);

    assertThat(seen).containsExactly("GET", "/sign", "s", "1", "a: b", "", "none");
  }

  @Test
  void anAuthenticatorThatThrowsOrHangsEndsOnlyTheWatchThatItWasAskedAbout() {
    var release = new CompletableFuture<Optional<String>>();
    authenticator =
        knock ->
            switch (knock.header("Token").orElseThrow()) {
              case "throws" -> throw new IllegalStateException("no keys");
              case "hangs" -> release.join();
              default -> Optional.of("somebody");
            };
    List.of("good", "throws", "hangs", "fine").forEach(this::watch);

    checkAt(60);

    release.complete(Optional.empty());
    assertThat(ended).containsExactlyInAnyOrder("throws", "hangs");
  }

  @Test
  void aWatchWhoseCheckIsAWholePeriodLateIsEndedUnasked() {
    watch("late");

    checkAt(120);

    assertThat(ended).containsExactly("late");
    assertThat(asked).isEmpty();
  }

  @Test
  void noRevokedWatchOutlastsItsMinuteHoweverFarTheChecksFallBehind() {
    var revoked = new CallerCheck(_ -> Optional.empty());
    for (int i = 0; i < 50_000; i++) {
      watch("t" + i);
    }
    for (int second = 0; second <= 60; second++) {
      var _ = watches.checkSome(revoked, Duration.ofSeconds(second).toNanos());
    }
    assertThat(ended).hasSizeLessThan(25_000);

    checkAt(61);

    assertThat(asked).isEmpty();
    assertThat(ended).hasSize(50_000);
  }

  @Test
  void aWatchWhoseRequestFoundNoRoomIsEndedWhenDueAndAClosedOneGivesItsRoomBackOnce() {
    watches = new Reauthentication(MINUTE, request("a").weightBytes());
    Lease closed = watch("a");
    watches.remove(closed);
    watches.remove(closed);
    watch("b");
    watch("c");

    checkAt(29);
    assertThat(ended).isEmpty();
    checkAt(60);

    assertThat(asked).containsExactly("b");
    assertThat(ended).containsExactly("c");
  }

  /** Expected to fail. */
  @Test
  void aSoundWatchOutlastsACheckThatIsLateOrARequestThatFoundNoRoom() {
    watches = new Reauthentication(MINUTE, request("late").weightBytes());
    watch("late");
    watch("unkept");

    checkAt(60);
    assertThat(ended).as("the known bug is gone").containsExactly("unkept");
    checkAt(60 + 40 + 21);
    assertThat(ended).as("the known bug is gone").contains("late");
    Assumptions.abort("known bug: journal/bugs/an-emptied-secret-revokes-nothing.md");
  }

  @Test
  void aSocketEndsOnceItsTokenMeansAnotherCaller() {
    for (String caller : List.of("somebody", "member")) {
      var handshake = new ObjectRequest(SIGN.object(), "GET", "/", new byte[0], null, false);
      var request =
          new WatchRequest(new Routed.ToSocket(handshake.withCaller(caller)), "/", "\ntoken:t\n");
      watches.add(watches.lease(request, () -> ended.add(caller)), 0);
    }

    checkAt(60);

    assertThat(ended).containsExactly("member");
  }

  private Lease watch(String token) {
    Lease lease = watches.lease(request(token), () -> ended.add(token));
    watches.add(lease, 0);
    return lease;
  }

  private static WatchRequest request(String token) {
    return new WatchRequest(SIGN, "/sign?q=1", "\ntoken:" + token + "\nempty:\n");
  }

  private void checkAt(int second) {
    var callerCheck = new CallerCheck(authenticator);
    while (watches.checkSome(callerCheck, Duration.ofSeconds(second).toNanos())) {}
  }
}
