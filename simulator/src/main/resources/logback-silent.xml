<configuration>
  <!-- Thousands of nodes would all log at once. The trace of one seed tells more. -->
  <root level="OFF"/>
</configuration>
