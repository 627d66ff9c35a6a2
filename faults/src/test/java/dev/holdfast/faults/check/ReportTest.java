package dev.holdfast.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.holdfast.faults.history.Event;
import dev.holdfast.faults.history.Event.Fault;
import dev.holdfast.faults.history.History;
import dev.holdfast.faults.history.Recorder;
import dev.holdfast.faults.report.Report;
import java.nio.file.Path;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  @TempDir Path folder;

  private final List<Event> events =
      new Story().push(30, 40, 0, 2, 6, 2).read(111, "/shows/s", Story.summary(0, 2, 2)).events();

  @Test
  void theRecordReadsBackAsItWasWritten() {
    assertThat(History.read(record().seasons().getFirst()))
        .usingRecursiveComparison()
        .isEqualTo(events);
  }

  @Test
  void aViolationIsExplainedByItsEvidenceAndTheFaultNearIt() {
    Report report = Report.of(record());

    assertThat(report.broken()).containsOnlyKeys(Promise.FRESH);
    assertThat(report.text())
        .containsSubsequence(
            "served from version 2",
            "after version 3 was seen",
            "GET /shows/s",
            "POST /shows/s/holds",
            "pause of n1");
    assertThat(folder.resolve("report.txt")).hasContent(report.text());
  }

  @Test
  void theTimelineIsADrawingWithTheFaultAndTheViolation() throws Exception {
    Report.of(record());

    var drawing =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(folder.resolve("timeline.svg").toFile());
    assertThat(drawing.getDocumentElement().getTextContent()).contains("pause", "served from");
  }

  private History record() {
    var history = new History(folder);
    try (var recorder = new Recorder(history)) {
      events.forEach(event -> recorder.record("season", event));
      recorder.note(new Fault(50_000, 100_000, "pause", "n1", "<alone>"));
    }
    return history;
  }
}
