package dev.holdfast.faults.larkfield;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Node;
import dev.holdfast.faults.http.Answer;
import dev.holdfast.faults.http.Call;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Larkfield's page, in a real browser, against a real cluster. */
@Timeout(600)
class SeatMapIT {
  private static final int SEAT_14C = 13 * 20 + 2;
  private static final int A_DAY = 86_400_000;

  private static Browser browser;
  private static Theatre theatre;

  /** The node that serves the page. It does not own the show. */
  private Node door;

  @BeforeAll
  static void open(@TempDir Path folder) {
    browser = new Browser();
    theatre = new Theatre(folder);
  }

  @AfterAll
  static void close() {
    try (var _ = theatre) {
      if (browser != null) {
        browser.close();
      }
    }
  }

  @AfterEach
  void restartTheFallen() {
    theatre.cluster.nodes().stream().filter(node -> !node.isRunning()).forEach(Node::start);
    theatre.cluster.awaitFullStrength();
  }

  @Test
  void aBuyerClicks14cAndSeesItHeldThenPaidAndCanGiveItBack() {
    theatre.unanswered.add("gala");
    visit("gala");
    browser.find("14C");
    browser.awaitColourAtCentre("free");

    browser.clickCentreOfMap();
    browser.awaitText("#orders strong", "14C");
    browser.awaitText("#orders span", "Held, paying…");
    browser.awaitColourAtCentre("held");
    assertThat(door.ask(Call.get("/shows/gala/seats/" + SEAT_14C)).text("state")).isEqualTo("held");

    theatre.unanswered.remove("gala");
    browser.awaitText("#orders span", "Paid. It’s yours.");
    browser.awaitColourAtCentre("mine");

    browser.driver.navigate().refresh();
    browser.awaitText("#sold", "1");
    browser.element("#orders button").click();
    browser.awaitText("#orders span", "Released");
    browser.awaitText("#free", "60,000");
  }

  @Test
  void otherBuyersSeatsChangeAndAreThereAfterAReload() {
    visit("matinee");
    browser.find("14C");

    // Enough that the whole map comes packed.
    for (int first = 0; first < 8_000; first += 16) {
      door.ask(Call.hold("matinee", "rival", IntStream.range(first, first + 16).toArray()));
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

    theatre.cluster.placement("show", "premiere").owner().kill();
    Call hold = Call.hold("premiere", "rival", SEAT_14C).withKey("once");
    Answer answer;
    do {
      answer = door.ask(hold);
    } while (!answer.isDefinite());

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

  /** Opens the page before the show exists, as an eager buyer would. */
  private void visit(String show) {
    Node owner = theatre.cluster.placement("show", show).owner();
    door = theatre.cluster.nodes().stream().filter(node -> node != owner).findFirst().orElseThrow();
    browser.driver.get(door.http().address() + "/?show=" + show);
    browser.awaitText("#notice", "“" + show + "” is not on sale yet.");
    assertThat(door.ask(Call.createShow(show, 60_000, A_DAY)).status()).isEqualTo(201);
    browser.awaitText("#connection", "Live");
  }
}
