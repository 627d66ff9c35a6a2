package dev.holdfast.faults.it;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Call;
import dev.holdfast.faults.http.Provider.Verdict;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Larkfield's page, in a real browser, against a real cluster. */
@Timeout(600)
class SeatMapIT {
  private static final int SEAT_14C = 13 * 20 + 2;
  private static final int A_DAY = 86_400_000;

  @AutoClose private static Chromium browser;
  @AutoClose private static Site site;

  /** The node that serves the page. It does not own the show. */
  private Node door;

  @BeforeAll
  static void open() {
    browser = new Chromium();
    site = new Site("seat-map", "--nodes=3");
  }

  @BeforeEach
  void restore() {
    site.restore();
  }

  @Test
  void aBuyerClicks14cAndSeesItHeldThenPaidAndCanGiveItBack() {
    site.provider.setPolicy((_, _) -> Verdict.FAILURE);
    visit("gala");
    browser.find("14C");
    browser.awaitColourAtCentre("free");

    browser.clickCentreOfMap();
    browser.awaitText("#orders strong", "14C");
    browser.awaitText("#orders span", "Held, waiting for payment…");
    browser.awaitColourAtCentre("held");
    assertThat(door.ask(Call.get("/shows/gala/seats/" + SEAT_14C)).text("state")).isEqualTo("held");

    site.restore();
    browser.awaitText("#orders span", "Paid. It’s yours.");
    browser.awaitColourAtCentre("mine");

    browser.driver.navigate().refresh();
    browser.awaitText("#sold", "1");
    browser.element("#orders button").click();
    browser.awaitText("#orders span", "Released");
    browser.awaitText("#free", "60,000");
  }

  @Test
  void anUnansweredOrderWhoseKeyHasExpiredFindsItsOwnHoldAfterAReload() {
    visit("revival");
    browser.find("14C");
    browser.element("#buy").click();
    browser.awaitText("#orders span", "Paid. It’s yours.");
    browser.driver.get(door.http().address() + "/?show=elsewhere");

    // A key that the show has never seen stands for one that it has forgotten.
    browser.driver.executeScript(
        """
        const saved = JSON.parse(sessionStorage.getItem("/shows/revival"));
        const { seat, sentAt } = saved.all[0];
        saved.all = [{ seat, key: "old", sentAt: sentAt - 51 * 60_000, state: "holding", version: 0 }];
        sessionStorage.setItem("/shows/revival", JSON.stringify(saved));
        """);
    browser.driver.get(door.http().address() + "/?show=revival");

    browser.awaitText("#orders span", "Paid. It’s yours.");
    browser.awaitText("#version", "2");
  }

  @Test
  void otherBuyersSeatsChangeAndAreThereAfterAReload() {
    visit("matinee");
    browser.find("14C");

    // Enough that the whole map comes packed.
    for (int first = 0; first < 8_000; first += 16) {
      site.hold(door, "matinee", "rival", IntStream.range(first, first + 16).toArray());
    }

    browser.awaitText("#sold", "8,000");
    browser.awaitColourAtCentre("sold");
    browser.driver.navigate().refresh();
    browser.awaitText("#sold", "8,000");
    browser.find("401A");
    browser.awaitColourAtCentre("free");
    browser.find("400V");
    browser.element("#buy").click();
    browser.awaitText("#orders span", "Someone was quicker");
  }

  @Test
  void thePageStaysLiveWhenTheShowsOwnerDies() {
    visit("premiere");
    browser.driver.executeScript(
        "new MutationObserver(() => (window.wavered ="
            + " true)).observe(document.getElementById('connection'), { attributeFilter:"
            + " ['data-state'] })");

    site.placement("premiere").owner().kill();
    site.hold(door, "premiere", "rival", SEAT_14C);

    browser.awaitText("#sold", "1");
    assertThat(browser.driver.executeScript("return window.wavered")).isNull();
  }

  @Test
  void aClickWhileThePagesNodeIsDownBuysTheSeatOnceItIsBack() {
    visit("encore");
    browser.find("14C");
    door.kill();
    browser.awaitText("#connection", "Reconnecting");

    browser.clickCentreOfMap();
    browser.awaitText("#orders span", "Holding…");
    door.start();

    browser.awaitText("#connection", "Live");
    browser.awaitText("#orders span", "Paid. It’s yours.");
    browser.awaitText("#version", "2");
  }

  @Test
  void thePageSaysThatItsMapIsNotLiveWhileItsNodeIsSilent() {
    visit("interval");

    door.pause();
    browser.awaitText("#stale", "This map is not live. Reconnecting…");
    door.resume();

    browser.awaitText("#connection", "Live");
    assertThat(browser.element("#stale").isDisplayed()).isFalse();
  }

  /** Opens the page before the show exists, as an eager buyer would. */
  private void visit(String show) {
    door = site.allBut(site.placement(show).owner()).getFirst();
    browser.driver.get(door.http().address() + "/?show=" + show);
    browser.awaitText("#notice", "“" + show + "” is not on sale yet.");
    Site.expect(201, door.ask(Call.createShow(show, 60_000, A_DAY)));
    browser.awaitText("#connection", "Live");
  }
}
