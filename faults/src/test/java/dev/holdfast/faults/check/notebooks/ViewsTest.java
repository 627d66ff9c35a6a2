package dev.holdfast.faults.check.notebooks;

import static dev.holdfast.faults.check.Promise.DELETED_MEANS_GONE;
import static dev.holdfast.faults.check.Promise.FRESH;
import static dev.holdfast.faults.check.Promise.VIEWS;
import static dev.holdfast.faults.check.notebooks.Story.C1;
import static dev.holdfast.faults.check.notebooks.Story.C3;
import static dev.holdfast.faults.check.notebooks.Story.C4;
import static dev.holdfast.faults.check.notebooks.Story.C5;
import static dev.holdfast.faults.check.notebooks.Story.C6;
import static dev.holdfast.faults.check.notebooks.Story.N1;
import static dev.holdfast.faults.check.notebooks.Story.N3;
import static dev.holdfast.faults.check.notebooks.Story.N4;
import static dev.holdfast.faults.check.notebooks.Story.change;
import static dev.holdfast.faults.check.notebooks.Story.page;
import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.history.Event.Hangup;
import dev.holdfast.faults.history.Event.RollingBack;
import dev.holdfast.faults.history.Event.Upgraded;
import org.junit.jupiter.api.Test;

/** What watchers are shown. */
class ViewsTest {
  private static final Hangup END = new Hangup(800, 900, "java", "n", 350, false, true);

  @Test
  void aWatcherMayFollowTheNotebookThroughItsDeletion() {
    assertThat(
            new Story()
                .view(150, 160, 1, page(1, C1, N1))
                .view(150, 360, 10, page(2, C3, N3))
                .changes(150, 550, 10, change(C4, N4), change(C5, "null"))
                .broken())
        .isEmpty();
  }

  @Test
  void aViewAndItsChangesAreTrue() {
    assertThat(new Story().view(450, 460, 11, page(2, C4, N3)).broken()).containsExactly(VIEWS);
    assertThat(
            new Story()
                .view(350, 360, 10, page(2, C3, N3))
                .changes(350, 450, 10, change(C4, N3))
                .broken())
        .containsExactly(VIEWS);
  }

  @Test
  void theFirstViewIsFresh() {
    assertThat(new Story().view(450, 460, 10, page(2, C3, N3)).broken()).containsExactly(FRESH);
    assertThat(new Story().view(250, 260, 1, page(1, C1, N1)).broken())
        .containsExactly(DELETED_MEANS_GONE);
  }

  @Test
  void changesLeaveNoGap() {
    assertThat(
            new Story()
                .view(350, 360, 10, page(2, C3, N3))
                .changes(350, 550, 10, change(C5, "null"))
                .broken())
        .containsExactly(VIEWS);
    assertThat(
            new Story()
                .view(350, 360, 10, page(2, C3, N3))
                .changes(350, 450, 11, change(C4, N4))
                .broken())
        .containsExactly(VIEWS);
  }

  @Test
  void aWatcherNeverGoesBack() {
    assertThat(
            new Story()
                .view(350, 450, 11, page(2, C4, N4))
                .view(350, 460, 12, page(2, C3, N3))
                .broken())
        .containsExactly(VIEWS);
    assertThat(
            new Story()
                .view(350, 360, 10, page(2, C3, N3))
                .view(350, 460, 9, page(2, C4, N4))
                .broken())
        .containsExactly(VIEWS);
  }

  @Test
  void aNewWatcherGetsNoWithdrawnView() {
    assertThat(new Story().view(450, 550, 12, page(2, C5, N4)).broken()).isEmpty();
    assertThat(new Story().view(550, 560, 12, page(2, C5, N4)).broken()).containsExactly(VIEWS);
  }

  @Test
  void aNewWatcherGetsNoViewThatTheOldCodeMade() {
    assertThat(new Story().view(650, 760, 13, page(1, C6, N4)).broken()).isEmpty();
    assertThat(new Story().view(750, 760, 13, page(1, C6, N4)).broken()).containsExactly(VIEWS);
  }

  @Test
  void aRollbackExcusesTheOldCodesViewOnlyWhileItLasts() {
    assertThat(withRollback().view(750, 760, 13, page(1, C6, N4)).broken()).containsExactly(VIEWS);
    assertThat(withRollback().view(750, 810, 13, page(1, C6, N4)).broken()).isEmpty();
    assertThat(withRollback().view(850, 910, 13, page(1, C6, N4)).broken()).isEmpty();
    assertThat(withRollback().view(910, 920, 13, page(1, C6, N4)).broken()).containsExactly(VIEWS);
  }

  @Test
  void aWatcherThatStaysReachesTheNewestStateAndTheNewCode() {
    assertThat(new Story().view(350, 660, 13, page(2, C6, N4)).add(END).broken()).isEmpty();
    assertThat(new Story().view(350, 360, 10, page(2, C3, N3)).add(END).broken())
        .containsExactly(VIEWS);
    assertThat(new Story().view(350, 660, 13, page(1, C6, N4)).add(END).broken())
        .containsExactly(VIEWS);
  }

  private static Story withRollback() {
    return new Story().fault(new RollingBack(800)).fault(new Upgraded(900));
  }
}
