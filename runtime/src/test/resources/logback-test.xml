<!-- Many tests have handlers throw on purpose. -->
<configuration>
  <root level="OFF"/>
</configuration>
