package dev.holdfast.cli.operate;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "resume",
    description = "Let a suspended or quarantined object run again, and retry its parked events.")
public final class ResumeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "TYPE/ID", description = "Such as show/demo.")
  String subject;

  @Mixin AdminPort admin;
  @Mixin Report report;

  @Override
  public Integer call() throws IOException, InterruptedException {
    admin.ask("DELETE", "/objects/" + InspectCommand.object(subject) + "/suspended", "");
    report.result(Map.of("resuming", subject), ParkedText.RETRYING);
    return 0;
  }
}
