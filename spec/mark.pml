/*
 * How a starting node judges its disk by its mark (D2), which holdfast.pml takes as given.
 *
 * A run may start on either machine, on the disk of any earlier run or on a snapshot. It may stop
 * for any time at any step, which is a pause, or for ever, which is a kill.
 *
 * Each WITHOUT_ flag removes one rule.
 */

#ifndef MACHINES
#define MACHINES 1
#endif
#ifndef REBOOTS
#define REBOOTS 0
#endif

#define DEAD 0
#define COUNTING 1
#define JUDGING 2
#define CHECKPOINTING 3
#define DELETING 4
#define MAPPING 5
#define FIRST_MARK 6
#define SERVING 7
#define SYNCED 8
#define MARKED 9

/* The run that wrote last, the length of its log, a bit for each write, and its verdict. */
typedef Disk { byte runId, end, writes; bool trusted }
#define COPY(to, from) \
  to.runId = from.runId; to.end = from.end; to.writes = from.writes; to.trusted = from.trusted

/* Process 0 is serving at first. A run's number is the one that the coordinator gives it. */
typedef Process { byte at, machine, runId, markedRun, file; bool trusted; Disk disk }
Process processes[STARTS + 1];
#define P processes[n]
Disk snapshot;

/* File 0 is none. A deleted file lives on for whoever has mapped it. */
typedef Mark { byte runId, end }
Mark files[STARTS + 2];
byte named[MACHINES];
#define FOUND files[named[P.machine]]

/* The coordinator's count of runs, and its StartNote for the last. */
byte counted = 1, noted;

byte started, acknowledged, writes = WRITES, reboots = REBOOTS;

/* Nothing has happened but kills, and none between the old mark's end and the first new one. */
bool onlyKills = true;
hidden byte i;

#if defined(WITHOUT_D2_START_NOTE)
#define PROVES (P.markedRun == counted)
#elif defined(WITHOUT_D2_UNBROKEN_CHAIN)
#define PROVES true
#else
#define PROVES (P.markedRun == counted || P.markedRun == noted)
#endif

#define BEHIND (P.disk.runId < FOUND.runId || (P.disk.runId == FOUND.runId && P.disk.end < FOUND.end))

#ifdef WITHOUT_D2_VERDICT_BEFORE_MARK
#define VERDICT P.disk.trusted
#else
#define VERDICT P.trusted
#endif

inline mark() {
  if
  :: P.file -> files[P.file].runId = P.runId; files[P.file].end = P.disk.end
  :: else
  fi
}

/* Process n starts on machine m. */
inline start() {
  onlyKills = onlyKills && m == processes[started].machine &&
    processes[started].at != MAPPING && processes[started].at != FIRST_MARK;
  started = n; P.machine = m; P.markedRun = FOUND.runId; P.at = COUNTING
}

/* A run that goes on after a later one has started was only paused. */
inline goTo(next) {
  onlyKills = onlyKills && n == started;
  P.at = next
}

/* One step of process n, on machine m, or with the disk of process d. */
inline step() {
  if
  :: d_step { n == started + 1 && d < n ->
       onlyKills = onlyKills && d == started;
       COPY(P.disk, processes[d].disk); start() }
  :: d_step { n == started + 1 && snapshot.runId -> onlyKills = false; COPY(P.disk, snapshot); start() }
  :: d_step { P.at != DEAD && !snapshot.runId -> COPY(snapshot, P.disk) }

  :: d_step { P.at == COUNTING ->
       noted = (PROVES -> P.markedRun : 0);
       counted++; P.runId = counted; goTo(JUDGING) }

  /* The two promises. Only the last run that was counted finds its note. */
  :: d_step { P.at == JUDGING ->
       P.trusted = P.disk.trusted && P.runId == counted && noted && FOUND.runId == noted && !BEHIND;
       P.markedRun = 0; goTo(CHECKPOINTING);
       assert(!P.trusted || (P.disk.writes & acknowledged) == acknowledged);
       assert(P.trusted || !onlyKills) }

  :: d_step { P.at == CHECKPOINTING ->
       P.disk.runId = P.runId; P.disk.end = 0; P.disk.trusted = VERDICT; goTo(DELETING) }

  :: d_step { P.at == DELETING ->
#ifndef WITHOUT_D2_OWN_FILE
       named[P.machine] = 0;
#endif
       goTo(MAPPING) }
  :: d_step { P.at == MAPPING ->
       named[P.machine] = (named[P.machine] -> named[P.machine] : n + 1);
       P.file = named[P.machine]; goTo(FIRST_MARK) }

  /* The run folder is full. */
#ifdef WITHOUT_D2_DELETING_WHEN_FULL
  :: d_step { P.at == DELETING -> onlyKills = false; goTo(SERVING) }
#else
  :: d_step { P.at == MAPPING -> onlyKills = false; goTo(SERVING) }
#endif

  :: d_step { P.at == FIRST_MARK -> mark(); goTo(SERVING) }

  /* A sync has a new write, and all that the disk lacked (D3). */
  :: d_step { P.at == SERVING && writes > 0 ->
       writes--; P.disk.end++; P.disk.writes = P.disk.writes | acknowledged | (1 << writes);
       P.disk.trusted = true; goTo(SYNCED) }
  :: d_step { P.at == SYNCED ->
#ifndef WITHOUT_D2_MARK_BEFORE_ACK
       mark();
#endif
       goTo(MARKED) }

  /* D1: an acknowledgment counts only until a later run is counted. */
  :: d_step { P.at == MARKED ->
       acknowledged = acknowledged | (P.runId == counted -> P.disk.writes : 0);
       goTo(SERVING) }

  :: d_step { reboots > 0 ->
       reboots--; onlyKills = false; named[m] = 0;
       for (i : 0 .. STARTS) {
         processes[i].at = (processes[i].machine == m -> DEAD : processes[i].at)
       } }
  :: else
  fi
}

init {
  byte n, m, d;
  d_step {
    P.at = SERVING; P.runId = 1; P.file = 1; P.disk.runId = 1; P.disk.trusted = true;
    named[0] = 1; mark()
  }
  do
  :: atomic {
       select (n : 0 .. STARTS); select (m : 0 .. MACHINES - 1); select (d : 0 .. STARTS - 1);
       step();
       n = 0; m = 0; d = 0
     }
  od
}
