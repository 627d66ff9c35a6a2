package dev.holdfast.cli;

import dev.holdfast.host.security.TextFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;

/**
 * Turns a file and the environment into flags, so that all three ways to say a thing are checked by
 * the same code. A flag beats the environment, which beats the file.
 */
final class Configuration implements IParameterPreprocessor {
  static final String IGNORE_ENVIRONMENT = "--ignore-environment";

  private static final String CONFIG = "--config";
  private static final Set<String> SERVERS = Set.of("node", "coordinator");

  /** All that other commands take from the environment. Consent to a loss is never among it. */
  private static final Set<String> WHEREABOUTS = Set.of("--admin", "--coordinator", "--tls");

  /** Not settings: they choose the sources, or are safe for one start only. */
  private static final Set<String> FLAGS_ONLY =
      Set.of("--help", CONFIG, IGNORE_ENVIRONMENT, "--presume-lost");

  /** Outer quotes or a trailing comment, which may or may not be meant as part of a value. */
  private static final Pattern AMBIGUOUS = Pattern.compile("^([\"']).*\\1$|\\s#|^#\\s");

  private final CommandSpec command;
  private final Map<String, String> environment;

  /** By flag, and for a flag such as {@code --set} by its key too. */
  private final Map<String, Setting> settings = new LinkedHashMap<>();

  private record Setting(OptionSpec option, String value, String source) {}

  private Configuration(CommandSpec command, Map<String, String> environment) {
    this.command = command;
    this.environment = environment;
  }

  /** A local cluster is left out: it must be the same whatever the environment. */
  static CommandLine applyTo(CommandLine commands, Map<String, String> environment) {
    commands
        .getSubcommands()
        .forEach((name, subcommand) -> {
          CommandSpec spec = subcommand.getCommandSpec();
          if (SERVERS.contains(name)) {
            addOptions(spec);
          }
          if (!name.equals("cluster")) {
            spec.preprocessor(new Configuration(spec, environment));
          }
        });
    return commands;
  }

  /** Says where a bad value came from, if that was not the command line. */
  static String sourceOf(ParameterException failure) {
    if (failure.getCommandLine().getCommandSpec().preprocessor() instanceof Configuration used) {
      for (Setting setting : used.settings.values()) {
        String flag = setting.option().longestName();
        if (String.valueOf(failure.getMessage()).matches("(?s).*" + flag + "[^\\w-].*")) {
          return " (" + flag + " is from " + setting.source() + ")";
        }
      }
    }
    return "";
  }

  @Override
  public boolean preprocess(
      Stack<String> arguments, CommandSpec spec, ArgSpec unused, Map<String, Object> info) {
    List<String> given = List.copyOf(arguments).reversed();
    Map<String, String> variables =
        given.contains(IGNORE_ENVIRONMENT) ? Map.of() : withoutServiceLinks(environment);
    String file = valueOf(CONFIG, given);
    file = file != null ? file : variables.get(variableFor(CONFIG));
    if (file != null && SERVERS.contains(command.name())) {
      readFile(Path.of(file));
    }
    readEnvironment(variables);
    settings
        .values()
        .removeIf(it -> !isMap(it.option()) && valueOf(it.option().longestName(), given) != null);
    for (Setting setting : List.copyOf(settings.values()).reversed()) {
      arguments.push(setting.option().longestName() + "=" + setting.value());
    }
    return false;
  }

  /** An error never quotes a value, which may be a secret. */
  private void readFile(Path file) {
    List<String> lines;
    try {
      lines = TextFile.read(file).lines().toList();
    } catch (IOException e) {
      throw refusal("the configuration in " + e.getMessage() + "; see " + CONFIG);
    }
    for (int number = 1; number <= lines.size(); number++) {
      String line = lines.get(number - 1).strip();
      if (!line.isEmpty() && !line.startsWith("#")) {
        readLine(line, file + ", line " + number);
      }
    }
  }

  private void readLine(String line, String source) {
    String[] sides = line.split("\\s*=\\s*", 2);
    if (sides.length < 2) {
      throw refusal(source + ": write NAME = VALUE");
    }
    String[] name = sides[0].split("\\.", 2);
    OptionSpec option = command.findOption("--" + name[0]);
    if (option == null || !isSetting(option) || isMap(option) != (name.length == 2)) {
      var known = new ArrayList<String>();
      command.options().stream()
          .filter(this::isSetting)
          .forEach(it -> known.add(it.longestName().substring(2) + (isMap(it) ? ".KEY" : "")));
      throw refusal(
          "%s: there is no setting '%s'; there are %s"
              .formatted(source, sides[0], String.join(", ", known)));
    }
    if (AMBIGUOUS.matcher(sides[1]).find()) {
      throw refusal(
          source
              + ": write the value without quotes, and a comment on a line of its own. If they are"
              + " part of the value, give it as a flag or a variable");
    }
    Setting earlier = put(option, isMap(option) ? name[1] + "=" : "", sides[1], source);
    if (earlier != null) {
      throw refusal("%s: '%s' is already set in %s".formatted(source, sides[0], earlier.source()));
    }
  }

  /**
   * Kubernetes and Docker describe each service in variables such as {@code NAME_PORT=tcp://...}
   * and {@code NAME_SERVICE_HOST}. Those of a service named holdfast, or holdfast-set, are no
   * settings.
   */
  private static Map<String, String> withoutServiceLinks(Map<String, String> environment) {
    var kept = new TreeMap<>(environment);
    environment.forEach((variable, value) -> {
      String service = variable.replaceFirst("_PORT$", "");
      boolean isLink = variable.endsWith("_PORT") && value.matches("(tcp|udp|sctp)://.*");
      if (isLink
          && (service.equals("HOLDFAST") || environment.containsKey(service + "_SERVICE_HOST"))) {
        kept.keySet()
            .removeIf(
                it -> it.matches(Pattern.quote(service) + "_(SERVICE_HOST|(SERVICE_)?PORT(_.*)?)"));
      }
    });
    return kept;
  }

  private void readEnvironment(Map<String, String> variables) {
    for (OptionSpec option : command.options().stream().filter(this::isSetting).toList()) {
      String name = variableFor(option.longestName());
      new TreeMap<>(variables)
          .forEach((variable, value) -> {
            if (isMap(option) && variable.startsWith(name + "_")) {
              put(option, variable.substring(name.length() + 1) + "=", value, variable);
            } else if (!isMap(option) && variable.equals(name)) {
              put(option, "", value, variable);
            }
          });
    }
  }

  private @Nullable Setting put(OptionSpec option, String key, String value, String source) {
    return settings.put(option.longestName() + " " + key, new Setting(option, key + value, source));
  }

  private boolean isSetting(OptionSpec option) {
    String flag = option.longestName();
    return SERVERS.contains(command.name())
        ? !FLAGS_ONLY.contains(flag)
        : WHEREABOUTS.contains(flag);
  }

  private ParameterException refusal(String why) {
    return new ParameterException(command.commandLine(), why);
  }

  private static boolean isMap(OptionSpec option) {
    return option.typeInfo().isMap();
  }

  private static String variableFor(String flag) {
    return "HOLDFAST_" + flag.substring(2).replace('-', '_').toUpperCase(Locale.ROOT);
  }

  /** What follows the flag's last use, or null if it is not used. */
  private static @Nullable String valueOf(String flag, List<String> arguments) {
    for (int i = arguments.size() - 1; i >= 0; i--) {
      if (arguments.get(i).startsWith(flag + "=")) {
        return arguments.get(i).substring(flag.length() + 1);
      } else if (arguments.get(i).equals(flag)) {
        return i + 1 < arguments.size() ? arguments.get(i + 1) : "";
      }
    }
    return null;
  }

  private static void addOptions(CommandSpec server) {
    server.addOption(
        OptionSpec.builder(CONFIG)
            .type(Path.class)
            .paramLabel("FILE")
            .showDefaultValue(Visibility.NEVER)
            .description(
                "Holds any of these flags, as lines such as: run-dir = /run/holdfast. Variables"
                    + " such as HOLDFAST_RUN_DIR override it, and flags override both.")
            .build());
    server.addOption(
        OptionSpec.builder(IGNORE_ENVIRONMENT).description("Read no such variables.").build());
  }
}
