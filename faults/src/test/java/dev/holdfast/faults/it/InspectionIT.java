package dev.holdfast.faults.it;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.cluster.Cluster;
import dev.holdfast.faults.guestbook.Guestbook;
import dev.holdfast.faults.http.Call;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import tools.jackson.databind.JsonNode;

/** An operator looks into Larkfield's objects, and across them. */
@Timeout(600)
class InspectionIT {
  @AutoClose private static Site site;
  private static Operator operator;

  @BeforeAll
  static void open() {
    site = new Site("inspection", "--shards=6", "--heap=512m", Site.NO_BALANCER);
    operator = new Operator(site.node(0));
  }

  @Test
  void everyNodeShowsAWriteAsSoonAsItIsConfirmed() {
    String show = site.newShow();
    for (int seat = 0; seat < 9; seat++) {
      site.hold(site.node(0), show, "buyer" + seat, seat);

      assertThat(
              Site.expect(200, site.node(seat % 3).askAdmin("/objects/show/" + show + "/state"))
                  .body())
          .contains("\"buyer" + seat + "\"");
    }
  }

  @Test
  void aFailingChargeAndItsTimerAreShownEvenWhileTheShowIsSuspended() {
    String show = site.newShow();
    String hold = site.hold(site.node(0), show, "unlucky", 14);
    operator.expect(0, "suspend", "show/" + show);
    Site.await(
        "the charge has failed",
        () -> site.node(0).askAdmin("/objects/show/" + show + "/state").body().contains("failing"));

    assertThat(operator.expect(0, "inspect", "show/" + show, "--state"))
        .contains(
            "cell settings  {\"seats\":1000,",
            "map holds",
            "\"state\":\"HELD\"",
            "timers (1)",
            "expiry/")
        .containsPattern("failing .*/charges under the key .*\"hold\":\"" + hold + "\"")
        .doesNotContain("#", ".recent", ".revision");
  }

  @Test
  void pagesOfAMapHaveEachEntryOnceAndBadQuestionsAreRefused() {
    String show = site.newShow();
    IntStream.range(0, 5).forEach(seat -> site.buy(site.node(0), show, seat));
    String path = "/objects/show/" + show + "/state?";
    var seats = new ArrayList<Integer>();

    for (String after = ""; !after.endsWith("null"); ) {
      JsonNode page =
          site.node(1)
              .askAdmin(path + "name=holds&limit=2" + after)
              .json()
              .requiredAt("/maps/holds");
      page.path("entries").forEach(it -> seats.add(it.at("/value/seats/0").asInt()));
      after = "&after=" + page.path("next");
    }

    assertThat(seats).containsExactly(0, 1, 2, 3, 4);
    for (String bad : List.of("limit=0", "limit=x", "after=1", "name=holds&after=x")) {
      Site.expect(400, site.node(1).askAdmin(path + bad));
    }
    assertThat(operator.expect(0, "inspect", "show/none", "--state"))
        .contains("has stored nothing");
  }

  @Test
  void theConsoleShowsAnObjectWithItsTextAsText() throws IOException {
    try (var browser = new Chromium();
        var books =
            new Site(
                "inspection-console",
                "--shards=3",
                "--heap=512m",
                "--app=" + Jars.of(Guestbook.class))) {
      for (int i = 0; i <= 20; i++) {
        String line =
            "{\"number\":%d,\"text\":\"%s\"}".formatted(i, i == 0 ? "<b>bold" : "note" + i);
        assertThat(Site.insist(books.node(0), Call.of("POST", "/books/a", line)).status())
            .isLessThan(300);
      }
      browser.driver.get(books.node(0).admin().address() + "/");
      browser.awaitText("#repair", "Nothing to repair.");
      browser.element("#object").sendKeys("book/a\n");

      Site.await(
          "it shows the holds", () -> browser.element("#state").getText().contains("<b>bold"));
      assertThat(browser.driver.findElements(By.cssSelector("#state b"))).isEmpty();
      browser.element("#state button").click();
      Site.await(
          "it shows the next page", () -> !browser.element("#state").getText().contains("bold"));
      assertThat(browser.element("#state").getText()).contains("note20");
    }
  }

  @Test
  void theGuidesRecipeCountsTheSeatsSoldInAClusterAndInItsBackup(@TempDir Path backup)
      throws Exception {
    String first = site.newShow();
    String second = site.newShow();
    site.buy(site.node(0), first, 1, 2);
    site.buy(site.node(1), first, 3);
    site.buy(site.node(2), second, 1);
    site.hold(site.node(0), second, "unlucky", 2);
    operator.expect(0, "backup", backup.toString());
    site.buy(site.node(0), second, 3);

    assertThat(recipe("--admin=" + site.node(0).admin().address().getAuthority()))
        .contains("\"" + first + "\":3", "\"" + second + "\":2");
    assertThat(recipe("--backup=" + backup))
        .contains("\"" + first + "\":3", "\"" + second + "\":1");
  }

  private static String recipe(String source) throws Exception {
    String guide = Files.readString(Cluster.checkout().resolve("docs/guide.md"));
    int start = guide.indexOf("./holdfast export show");
    String script =
        guide
            .substring(start, guide.indexOf("```", start))
            .replace("export show", "export show " + source);
    Process shell =
        new ProcessBuilder("bash", "-o", "pipefail", "-c", script)
            .directory(Cluster.checkout().toFile())
            .redirectErrorStream(true)
            .start();
    String output = shell.inputReader(UTF_8).readAllAsString();
    assertThat(shell.waitFor()).as(output).isZero();
    return output;
  }
}
