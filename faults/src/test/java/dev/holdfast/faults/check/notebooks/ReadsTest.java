package dev.holdfast.faults.check.notebooks;

import static dev.holdfast.faults.check.Promise.DELETED_MEANS_GONE;
import static dev.holdfast.faults.check.Promise.FRESH;
import static dev.holdfast.faults.check.Promise.LISTINGS;
import static dev.holdfast.faults.check.Promise.NO_LOST_EFFECT;
import static dev.holdfast.faults.check.Promise.SAVED;
import static dev.holdfast.faults.check.Promise.UNKNOWN_FIELDS;
import static dev.holdfast.faults.check.Promise.VALUES;
import static dev.holdfast.faults.check.notebooks.Story.C1;
import static dev.holdfast.faults.check.notebooks.Story.C3;
import static dev.holdfast.faults.check.notebooks.Story.C6;
import static dev.holdfast.faults.check.notebooks.Story.N1;
import static dev.holdfast.faults.check.notebooks.Story.N3;
import static dev.holdfast.faults.check.notebooks.Story.N4;
import static dev.holdfast.faults.check.notebooks.Story.cover;
import static dev.holdfast.faults.check.notebooks.Story.page;
import static dev.holdfast.faults.check.notebooks.Story.signed;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Reads and listings, against the states that the notebook can have been in. */
class ReadsTest {
  private static final String THIRD = page(2, signed(C3, 2, "t3"), signed(N3, 2, "t3"));
  private static final String LAST = page(2, signed(C6, 2, "t6"), signed(N4, 2, "t3"));

  @Test
  void aReadShowsTheStateThatItNames() {
    assertThat(new Story().read(800, LAST).broken()).isEmpty();
    assertThat(
            new Story()
                .read(800, LAST.replace("'amount':7,'revision':2", "'amount':2,'revision':7"))
                .broken())
        .containsExactly(VALUES);
    assertThat(new Story().read(800, LAST.replace("\\ude00", "?")).broken())
        .containsExactly(VALUES);
  }

  @Test
  void eachJarKeepsTheComponentsOfTheOther() {
    assertThat(new Story().read(800, page(2, signed(C6, 2, "t6"), signed(N4, 2, null))).broken())
        .containsExactly(UNKNOWN_FIELDS);
    assertThat(new Story().read(650, page(1, signed(C6, 1, "t4"), signed(N4, 1, "t4"))).broken())
        .isEmpty();
    assertThat(new Story().read(650, page(1, signed(C6, 1, null), signed(N4, 1, "t4"))).broken())
        .containsExactly(UNKNOWN_FIELDS);
  }

  @Test
  void aKeptComponentDoesNotOutliveADeletion() {
    assertThat(new Story().read(350, page(1, signed(C3, 1, null), signed(N3, 1, null))).broken())
        .isEmpty();
    assertThat(new Story().read(350, page(1, signed(C3, 1, "t1"), signed(N3, 1, null))).broken())
        .containsExactly(VALUES);
  }

  @Test
  void aReadIsFresh() {
    assertThat(new Story().read(405, THIRD).broken()).isEmpty();
    assertThat(new Story().read(450, THIRD).broken()).containsExactly(FRESH);
  }

  @Test
  void aReadShowsNothingThatIsLost() {
    assertThat(new Story().read(800, page(2, cover("t9", false, 5), N4)).broken())
        .containsExactly(NO_LOST_EFFECT);
  }

  @Test
  void aDeletedNotebookIsNeverReadAgain() {
    assertThat(new Story().read(250, page(1, signed(C1, 1, "t1"), signed(N1, 1, "t1"))).broken())
        .containsExactly(DELETED_MEANS_GONE);
    assertThat(new Story().read(350, page(2, C3, N1, N3)).broken())
        .containsExactly(DELETED_MEANS_GONE);
  }

  @Test
  void onlyAMissingNotebookIsNotFound() {
    assertThat(new Story().notFound(50).notFound(195).notFound(305).broken()).isEmpty();
    assertThat(new Story().notFound(350).broken()).containsExactly(SAVED);
  }

  @Test
  void aListingHasEachLastingNotebookOnce() {
    assertThat(new Story().list(800, "['n']").broken()).isEmpty();
    assertThat(new Story().list(800, "[]").broken()).containsExactly(LISTINGS);
    assertThat(new Story().list(800, "['n','n']").broken()).containsExactly(LISTINGS);
  }

  @Test
  void aListingHasNothingThatWasNeverMade() {
    assertThat(new Story().list(50, "['n']").broken()).containsExactly(LISTINGS);
    assertThat(new Story().list(800, "['n','m']").broken()).containsExactly(LISTINGS);
  }

  @Test
  void aNotebookThatComesOrGoesMayBeListedOrNot() {
    assertThat(
            new Story()
                .list(195, "[]")
                .list(195, "['n']")
                .list(295, "[]")
                .list(295, "['n']")
                .broken())
        .isEmpty();
  }

  @Test
  void aDeletedNotebookIsNotListed() {
    assertThat(new Story().list(250, "['n']").broken()).containsExactly(DELETED_MEANS_GONE);
  }
}
