<!-- The flags log-format and log-level adjust this. -Dlogback.configurationFile=FILE replaces it. -->
<configuration>
  <turboFilter class="dev.holdfast.host.log.RepeatFilter"/>

  <appender name="stderr" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX, UTC} %-5level %logger{0}: %replace(%msg %kvp %X){'[\p{Cc}\p{Zl}\p{Zp}]', ' '}%n</pattern>
    </encoder>
  </appender>

  <!-- A full pipe or a stalled disk behind stderr must cost messages, and never hold up a loop. -->
  <appender name="queued" class="dev.holdfast.host.log.QueuedAppender">
    <queueSize>4096</queueSize>
    <neverBlock>true</neverBlock>
    <appender-ref ref="stderr"/>
  </appender>

  <logger name="dev.holdfast" level="${holdfast.log.level:-INFO}"/>

  <!-- These print a stack trace at each attempt to reach an absent member, many times a second.
       The connection's changes of state are logged by Holdfast itself. -->
  <logger name="org.apache.zookeeper" level="ERROR"/>
  <logger name="org.apache.curator" level="OFF"/>

  <root level="WARN">
    <appender-ref ref="queued"/>
  </root>
</configuration>
