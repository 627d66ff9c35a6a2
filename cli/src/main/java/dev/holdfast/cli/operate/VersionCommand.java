package dev.holdfast.cli.operate;

import dev.holdfast.host.release.Build;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "version",
    description =
        "Show this build's release, commit and formats. holdfast status shows the nodes'.")
public final class VersionCommand implements Runnable {
  @Mixin Report report;

  @Override
  public void run() {
    report.result(Build.CURRENT, Build.CURRENT.toString());
  }
}
