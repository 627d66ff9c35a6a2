package dev.holdfast.cli;

import dev.holdfast.host.security.Authority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "certs",
    description = {
      "Make a cluster's certificate authority and admin token, and a folder for each machine.",
      "Run again on the same folder, it adds or renews machines under the same authority."
    })
final class CertsCommand implements Callable<Integer> {
  @Option(names = "--dir", paramLabel = "DIR", description = "Holds the authority and the folders.")
  Path dir = Path.of(".holdfast", "certs");

  @Option(names = "--days", paramLabel = "N", description = "How long the machines' are valid.")
  int days = 825;

  @Parameters(
      arity = "1..*",
      paramLabel = "HOST[,ALIAS...]",
      description = "A machine, by each name or address under which others reach it.")
  List<String> machines;

  @Override
  public Integer call() throws IOException {
    if (days < 1 || days > 3650) {
      throw new IllegalArgumentException("--days must be 1 to 3650");
    }
    var authority = Authority.in(dir);
    for (String machine : machines) {
      System.out.println(authority.issue(List.of(machine.split(",", -1)), Duration.ofDays(days)));
    }
    System.out.printf(
        """

        Copy each folder to its machine, and name it there with --tls. Operators' commands take any
        of them. Keep %s away from the machines: it can admit new members.
        """,
        dir.resolve(Authority.KEY_FILE));
    return 0;
  }
}
