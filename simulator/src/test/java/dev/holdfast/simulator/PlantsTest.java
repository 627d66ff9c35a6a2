package dev.holdfast.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.holdfast.simulator.core.Promise;
import dev.holdfast.simulator.faults.Fault;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shows that the checks can fail: each planted bug must be caught, and as a matter of safety. */
class PlantsTest {
  private static final int SEEDS_MAX = 4000;
  private static final int SEEDS_AT_ONCE = 16;

  /** A crash or a hang would be caught by anything, so it does not count. */
  private static final Set<Promise> SAFETY =
      EnumSet.range(Promise.SAVED_WRITES_SURVIVE, Promise.REPLICAS_AGREE);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"own-sync", "no-fencing", "no-barrier", "no-g3", "trust-old-disk"})
  void randomSeedsCatch(String plant) throws Exception {
    assertThat(with(plant, "hunt", true)).startsWith("seed ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"own-sync", "no-g3"})
  void whatOutsidersSeeIsEnoughToCatch(String plant) throws Exception {
    assertThat(with(plant, "hunt", false)).startsWith("seed ");
  }

  /** Outsiders see it only if the other copy is away too, which few of the usual seeds bring. */
  @Test
  void andToCatchAnOldDiskThatIsTrusted() throws Exception {
    assertThat(with("trust-old-disk", "huntAmongOldDisks", false)).startsWith("seed ");
  }

  @Test
  void onlookersNoticeAViewThatAnEarlierProbeSpokeFor() throws Exception {
    assertThat(with("reused-probe", "hunt", false)).contains("yet a request sent then got version");
  }

  @Test
  void onlookersNoticeAViewThatPassesALateTimer() throws Exception {
    assertThat(with("early-view", "huntLateExpiry", true)).startsWith("seed ");
  }

  @Test
  void buyersNoticeARefusalThatWasNotKept() throws Exception {
    assertThat(with("forgotten-refusal", "huntIdempotency", false)).startsWith("seed ");
  }

  @Test
  void theProviderAndBuyersNoticeATimerThatIgnoresDoubt() throws Exception {
    assertThat(with("ignored-doubt", "huntAnsweredExpiry", false)).startsWith("seed ");
  }

  @Test
  void randomSeedsCatchATimerThatWaitsForAnotherHoldsCharge() throws Exception {
    assertThat(with("shared-doubt", "huntLateExpiry", true)).startsWith("seed ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"young-unlogged", "timer-without-place"})
  void randomSeedsCatchAYoungTimerThatOnlyItsOwnerHas(String plant) throws Exception {
    assertThat(with(plant, "huntLateExpiry", true)).startsWith("seed ");
  }

  @Test
  void randomSeedsCatchASectionThatKeepsAKeysFirstValue() throws Exception {
    assertThat(with("first-write-wins", "hunt", true)).startsWith("seed ");
  }

  @Test
  void buyersNoticeAKeyThatLeftMemoryBeforeTheStoreHadIt() throws Exception {
    assertThat(with("passed-too-soon", "huntIdempotency", false)).startsWith("seed ");
  }

  @ParameterizedTest
  @CsvSource({
    "unconfirmed-attempt, known to be cancelled",
    "distant-alarm, runs turns",
    "lingering-archive, is called caught up",
    "unseen-range, an empty object is listed"
  })
  void workshopsCatch(String plant, String complaint) throws Exception {
    assertThat(with(plant, "huntInWorkshops", true)).contains(complaint);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"unheard-time", "uncommitted-upload", "uncounted-files", "unkept-backlog"})
  void restoresCatch(String plant) throws Exception {
    assertThat(with(plant, "huntInBackups", true)).startsWith("seed ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ignored-notice", "unpassed-notice"})
  void restoresCatchAnEffectWithoutItsCause(String plant) throws Exception {
    assertThat(with(plant, "slowSuccessor", true)).contains("was handled, and never sent");
  }

  @Test
  void randomSeedsCatchADeposedOwnersClaim() throws Exception {
    assertThat(with("unconfirmed-frontier", "huntInBackups", true)).startsWith("seed ");
  }

  @Test
  void randomSeedsCatchADateThatDisagreeingClocksGave() throws Exception {
    assertThat(with("undoubted-date", "huntWrongDate", true)).contains("was written after");
  }

  @Test
  void restoresCatchAnOwnerThatVouchesForItsSuccessorsTime() throws Exception {
    assertThat(with("unconfirmed-frontier", "pausedOwner", true)).contains("the newest moment");
  }

  @Test
  void withNoBarrierFigureEightChargesACardForAHoldThatIsLost() throws Exception {
    assertThat(with("no-barrier", "figureEight", false)).startsWith("NOBODY_SEES_A_LOST_WRITE");
  }

  @Test
  void seedsCatchATakeoverThatDoesNotRankItsHosts() throws Exception {
    assertThat(with("unranked-takeover", "huntWorseHost", true)).contains("the best host");
  }

  @Test
  void aPlantThatNoLongerAppliesSaysSo() {
    var stale = new Plant("stale", "@@ pom.xml\n- no such text\n+ anything\n");

    assertThatThrownBy(stale::patchedSources).hasMessageContaining("stale is out of date");
  }

  /** Calls one of the methods below, in a copy of the program that has the bug. */
  private String with(String plant, String method, boolean omniscient) throws Exception {
    try (var planted = Plant.named(plant).grow(folder)) {
      Method twin =
          planted.loadClass(getClass().getName()).getDeclaredMethod(method, boolean.class);
      twin.setAccessible(true);
      String verdict = (String) twin.invoke(null, omniscient);
      System.out.println(plant + ": " + verdict.substring(0, Math.min(200, verdict.length())));
      return verdict;
    }
  }

  static String hunt(boolean omniscient) throws InterruptedException {
    return hunt(omniscient, SAFETY);
  }

  static String huntAmongOldDisks(boolean omniscient) throws InterruptedException {
    return hunt(Simulation.among(Fault.OLD_DISK, Fault.ISOLATION, Fault.KILL), omniscient, SAFETY);
  }

  static String huntIdempotency(boolean omniscient) throws InterruptedException {
    return hunt(omniscient, Set.of(Promise.IDEMPOTENCY));
  }

  static String huntAnsweredExpiry(boolean omniscient) throws InterruptedException {
    return hunt(omniscient, Set.of(Promise.ANSWERED_HOLDS_NEVER_EXPIRE));
  }

  static String huntLateExpiry(boolean omniscient) throws InterruptedException {
    return hunt(omniscient, Set.of(Promise.HOLDS_EXPIRE_ON_TIME));
  }

  static String huntInWorkshops(boolean omniscient) throws InterruptedException {
    var wanted =
        Set.of(Promise.CALLS_STOP_WHEN_TOLD, Promise.COMES_TO_REST, Promise.SUMMARIES_ARE_TRUE);
    return hunt(WorkshopSimulation::run, omniscient, wanted);
  }

  static String huntInBackups(boolean omniscient) throws InterruptedException {
    return hunt(BackupSimulation::run, omniscient, Set.of(Promise.EVERY_MOMENT_RESTORES));
  }

  static String huntWrongDate(boolean omniscient) throws InterruptedException {
    // Either audit may be the first to meet the later write.
    var wanted = Set.of(Promise.DATES_ARE_TRUE, Promise.EVERY_MOMENT_RESTORES);
    return hunt(BackupSimulation::run, omniscient, wanted);
  }

  @SuppressWarnings("JUnitMethodInvoked")
  static String slowSuccessor(boolean omniscient) throws IOException {
    try {
      new BackupBacklogStoriesTest().aSuccessorWhoseClockIsBehindSendsNoEffectIntoAnEarlierMoment();
      return "not caught";
    } catch (Promise.Broken broken) {
      return broken.getMessage();
    }
  }

  @SuppressWarnings("JUnitMethodInvoked")
  static String pausedOwner(boolean omniscient) throws IOException {
    try {
      new BackupBacklogStoriesTest().anOwnerThatWasPausedVouchesForNoneOfThatTime();
      return "not caught";
    } catch (AssertionError broken) {
      return broken.getMessage();
    }
  }

  @SuppressWarnings("JUnitMethodInvoked")
  static String huntWorseHost(boolean omniscient) {
    try {
      BestHostStoriesTest.seeds()
          .forEach(seed -> new BestHostStoriesTest().theShowGoesToItsBestHostAndStays(seed));
      return "not caught";
    } catch (AssertionError broken) {
      return broken.getMessage();
    }
  }

  private static String hunt(boolean omniscient, Set<Promise> wanted) throws InterruptedException {
    return hunt(Simulation::run, omniscient, wanted);
  }

  private static String hunt(Sweep.Scenario scenario, boolean omniscient, Set<Promise> wanted)
      throws InterruptedException {
    var options = new Options(omniscient, null, false);
    for (long from = 1; from <= SEEDS_MAX; from += SEEDS_AT_ONCE) {
      var sweep = new Sweep(scenario, from, SEEDS_AT_ONCE, options, SEEDS_AT_ONCE);
      for (var failure : sweep.run(SimulatorTest.THREADS, _ -> {}).failures().entrySet()) {
        if (wanted.contains(failure.getValue().promise())) {
          return "seed " + failure.getKey() + " broke " + failure.getValue().getMessage();
        }
      }
    }
    return "not caught in " + SEEDS_MAX + " seeds";
  }

  @SuppressWarnings("JUnitMethodInvoked") // The story is told again in the planted program.
  static String figureEight(boolean omniscient) {
    var story = new TakeoverStoriesTest();
    story.omniscient = omniscient;
    try {
      story.anInheritedEntryIsNotReleasedJustBecauseAMajorityHasIt();
      return "not caught";
    } catch (Promise.Broken broken) {
      return broken.getMessage();
    }
  }
}
