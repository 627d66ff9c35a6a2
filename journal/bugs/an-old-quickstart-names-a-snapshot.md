# The quickstart of 2a26d29 names a version that is no longer installed

**Open,** with an upgrade step in the changelog, and no test.

**How it showed.** An independent test built that project unchanged. Its pom names 0.1.0-SNAPSHOT, and `holdfast install` installs 0.1.0. Its jar still runs.

**What we tried.** In a scratch Maven repository, two poms relocated that version of the API and the test kit to 0.1.0. The project then built unchanged, and its test passed.

**Why it is not shipped.** Every installation would carry them only for projects from before the first release, and they would replace the artifacts of anybody who still builds against 2a26d29.
