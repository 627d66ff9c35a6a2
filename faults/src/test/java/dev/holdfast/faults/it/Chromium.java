package dev.holdfast.faults.it;

import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.abort;

import dev.holdfast.faults.cluster.PortBlock;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;

/** Larkfield's page in a headless Chromium, used as a buyer would use it. */
final class Chromium implements AutoCloseable {
  /** The colour that the map shows a little above its centre, clear of any label. */
  private static final String COLOUR =
      """
      const map = document.getElementById("map");
      const rgb = map.getContext("2d").getImageData(map.width / 2, map.height / 2 - 7, 1, 1).data;
      const hex = "#" + [...rgb.slice(0, 3)].map((n) => n.toString(16).padStart(2, "0")).join("");
      const style = getComputedStyle(document.documentElement);
      return ["free", "held", "sold", "mine"].find((c) => style.getPropertyValue("--" + c) === hex);
      """;

  final ChromeDriver driver;

  /** Left to itself, Selenium may pick the port of a node that another test is about to start. */
  private final PortBlock ports;

  /** Skips the test if no browser is installed. Nothing is ever downloaded. */
  Chromium() {
    File chromedriver = onPath("chromedriver");
    var options =
        new ChromeOptions()
            .setBinary(onPath("chromium", "chromium-browser", "google-chrome"))
            .addArguments("--headless", "--disable-gpu", "--window-size=1280,900")
            .addArguments("--disable-background-networking", "--disable-component-update");
    options.setAcceptInsecureCerts(true); // A cluster is its own certificate authority.
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox"); // Chromium does not start as root without it.
    }
    ports = PortBlock.reserve();
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(chromedriver)
            .usingPort(ports.base())
            .build();
    driver = new ChromeDriver(service, options);
  }

  WebElement element(String selector) {
    return driver.findElement(By.cssSelector(selector));
  }

  /** Brings a seat to the centre of the map. */
  void find(String seat) {
    element("#seat").clear();
    element("#seat").sendKeys(seat);
    element("#find").click();
  }

  void clickCentreOfMap() {
    new Actions(driver).moveToElement(element("#map")).click().perform();
  }

  void awaitColourAtCentre(String colour) {
    await().atMost(Site.LIMIT).until(() -> driver.executeScript(COLOUR), colour::equals);
  }

  void awaitText(String selector, String text) {
    await()
        .alias(selector + " says " + text)
        .atMost(Site.LIMIT)
        .ignoreExceptions()
        .until(() -> element(selector).getText(), text::equals);
  }

  @Override
  public void close() {
    driver.quit();
    ports.close();
  }

  private static File onPath(String... names) {
    List<String> folders = List.of(System.getenv("PATH").split(File.pathSeparator));
    return Stream.of(names)
        .flatMap(name -> folders.stream().map(folder -> Path.of(folder, name)))
        .filter(Files::isExecutable)
        .map(Path::toFile)
        .findFirst()
        .orElseGet(() ->
            abort(
                "The page is not tested, because %s is not on the PATH.".formatted(names[0])
                    + " On Debian: apt-get install chromium chromium-driver"));
  }
}
