package dev.holdfast.host.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import dev.holdfast.json.Json;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;

/** One flat JSON object for each message, on one line, whatever the message holds. */
final class JsonLines extends LayoutBase<ILoggingEvent> {
  private final String node;

  JsonLines(String node) {
    this.node = node;
  }

  @Override
  public String doLayout(ILoggingEvent event) {
    var fields = new LinkedHashMap<String, Object>();
    fields.put("time", event.getInstant().truncatedTo(ChronoUnit.MILLIS).toString());
    fields.put("level", event.getLevel().toString());
    fields.put("node", node);
    fields.put("logger", event.getLoggerName());
    fields.put("thread", event.getThreadName());
    fields.put("message", event.getFormattedMessage());
    event.getMDCPropertyMap().forEach(fields::putIfAbsent);
    if (event.getKeyValuePairs() != null) {
      event
          .getKeyValuePairs()
          .forEach(it ->
              fields.putIfAbsent(
                  it.key, it.value instanceof Number ? it.value : String.valueOf(it.value)));
    }
    if (event.getThrowableProxy() != null) {
      fields.put("exception", ThrowableProxyUtil.asString(event.getThrowableProxy()));
    }
    return new String(Json.write(fields), UTF_8) + "\n";
  }
}
