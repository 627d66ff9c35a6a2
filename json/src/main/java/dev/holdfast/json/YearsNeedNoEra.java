package dev.holdfast.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMethod;

/**
 * Lets a pattern such as {@code yyyy-MM-dd} be read strictly. To {@code java.time} its year is one
 * of an era, which the text does not name, so every date would be refused.
 */
class YearsNeedNoEra extends ForeignAnnotations {
  private static final Pattern QUOTED = Pattern.compile("'[^']*'");
  private static final Pattern QUOTED_OR_YEAR = Pattern.compile(QUOTED + "|y");

  @Override
  public JsonFormat.@Nullable Value findFormat(MapperConfig<?> config, Annotated member) {
    JsonFormat.Value format = super.findFormat(config, member);
    // In the patterns of java.util's dates, a "u" is a day of the week.
    if (format == null
        || !format.hasPattern()
        || !holdsJavaTime(typeOf(member))
        || QUOTED.matcher(format.getPattern()).replaceAll("").contains("G")) {
      return format;
    }
    return format.withPattern(
        QUOTED_OR_YEAR
            .matcher(format.getPattern())
            .replaceAll(it -> it.group().equals("y") ? "u" : Matcher.quoteReplacement(it.group())));
  }

  private static boolean holdsJavaTime(JavaType type) {
    return type.getContentType() == null
        ? type.getRawClass().getName().startsWith("java.time.")
        : holdsJavaTime(type.getContentType());
  }

  private static JavaType typeOf(Annotated member) {
    return member instanceof AnnotatedMethod setter && setter.getParameterCount() == 1
        ? setter.getParameterType(0)
        : member.getType();
  }
}
