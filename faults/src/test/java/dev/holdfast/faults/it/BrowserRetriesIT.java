package dev.holdfast.faults.it;

import static dev.holdfast.faults.it.DroppingProxy.Fate.DROP_AND_DELAY;
import static dev.holdfast.faults.it.DroppingProxy.Fate.DROP_THE_ANSWER;
import static dev.holdfast.faults.it.DroppingProxy.Fate.PASS;
import static dev.holdfast.faults.it.DroppingProxy.Fate.SHED;
import static dev.holdfast.faults.it.Site.expect;
import static dev.holdfast.faults.it.Site.insist;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.it.DroppingProxy.Fate;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The TypeScript client in a real browser, behind a proxy that drops connections. When a connection
 * that it has used before is dropped, Chromium sends the POST again without telling the script.
 */
@Timeout(600)
class BrowserRetriesIT {
  /** Gives the outcome of a hold. The client gives up after {@code fetchesMax} attempts. */
  private static final String HOLD =
      """
      const [show, buyer, seat, fetchesMax, done] = arguments;
      const { Holdfast } = await import("/page/holdfast.js");
      await (await fetch(`/shows/${show}`)).text(); // Leaves a connection to use again.
      const stop = new AbortController();
      let fetches = 0;
      const counting = async (url, init) => {
        if (init.method === "POST") fetches++; // The greeting is no attempt.
        try {
          return await fetch(url, { ...init, signal: null });
        } finally {
          if (fetches === fetchesMax) stop.abort();
        }
      };
      const outcome = await new Holdfast({ fetch: counting, patienceMillis: 100000 })
        .post(`/shows/${show}/holds`, { buyer, seats: [seat] }, { signal: stop.signal })
        .then(() => "held", (error) => error.code ?? error.name);
      done(outcome);
      """;

  private static final int ONE_FETCH = 1;
  private static final int ANY_FETCHES = -1;

  @AutoClose private static Chromium browser;
  @AutoClose private static Site site;

  @AutoClose private DroppingProxy proxy;
  private Node node;
  private String show;

  @BeforeAll
  static void open() {
    browser = new Chromium();
    browser.driver.manage().timeouts().scriptTimeout(Site.LIMIT);
    site = new Site("browser-retries", "--nodes=3");
  }

  @BeforeEach
  void visit() throws IOException {
    node = site.node(0);
    show = site.newShow();
    proxy = new DroppingProxy(node.http().address());
    browser.driver.get(proxy.address() + "/page/style.css"); // Any document of that origin.
  }

  @Test
  void aBuyerWhoseBrowsersOwnRepeatWasRefusedIsNotChargedByTheOriginal() {
    String rivals = site.hold(node, show, "rival", 1);
    proxy.plan(List.of(DROP_AND_DELAY));

    assertThat(hold("bob", 1, ONE_FETCH)).isEqualTo("seat_taken");
    release(rivals);

    assertThat(proxy.deliverLate()).containsExactly(409);
    assertThat(buyers()).containsExactly("rival");
  }

  @ParameterizedTest
  @EnumSource(names = {"SHED", "FORBID"})
  void aRefusalOfTheBrowsersOwnRepeatIsNotTakenForTheOutcome(Fate ofRepeat) {
    proxy.plan(List.of(DROP_THE_ANSWER, ofRepeat));

    assertThat(hold("bob", 1, ONE_FETCH)).isEqualTo("OutcomeUnknown");

    assertThat(buyers()).containsExactly("bob");
  }

  @Test
  void whateverIsDroppedExactlyThoseWhoWereToldThatTheyHoldASeatDo() {
    var random = new Random(1);
    var fates = List.of(PASS, PASS, DROP_AND_DELAY, DROP_THE_ANSWER, SHED);
    proxy.plan(random.ints(60, 0, fates.size()).mapToObj(fates::get).toList());
    var rivals = new ArrayList<String>();
    var expected = new ArrayList<String>();

    for (int seat = 0; seat < 20; seat++) {
      boolean taken = seat % 2 == 0;
      if (taken) {
        rivals.add(site.hold(node, show, "rival", seat));
      }
      assertThat(hold("b" + seat, seat, ANY_FETCHES)).isEqualTo(taken ? "seat_taken" : "held");
      expected.add(taken ? "rival" : "b" + seat);
    }
    rivals.forEach(this::release);

    assertThat(proxy.deliverLate()).contains(201, 409);
    assertThat(buyers()).isEqualTo(expected);
  }

  private Object hold(String buyer, int seat, int fetchesMax) {
    return browser.driver.executeAsyncScript(HOLD, show, buyer, seat, fetchesMax);
  }

  private void release(String hold) {
    expect(200, insist(node, Call.release(show, hold)));
  }

  private List<String> buyers() {
    return Site.read(node, "/shows/" + show + "/holds")
        .json()
        .get("holds")
        .valueStream()
        .map(hold -> hold.get("buyer").asString())
        .toList();
  }
}
