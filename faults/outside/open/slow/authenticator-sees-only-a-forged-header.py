"""Behind the shipped HAProxy, an authenticator admits only the office's address. It takes the last entry of X-Forwarded-For, which is the proxy's own word.
A stranger sends that header with the office's address. HAProxy adds the true address as a second line, which by HTTP means the same as one list.

docs/guide.md: "Behind a proxy, read X-Forwarded-For". docs/security.md: nobody can "pass for another caller".
With --control the proxy is the shipped nginx, which sends the same list on one line."""

from staging.rig import SHIFT, Rig, lab, staged, verdict
from staging.talking import CONTROL, proxy, through

OFFICE = "192.0.2.7"
DEFINE = f"""app.authenticator(knock -> knock.header("X-Forwarded-For").map(all ->
    all.substring(all.lastIndexOf(',') + 1).strip()).filter("{OFFICE}"::equals).map(_ -> "office"));
    app.type("safe", _ -> new Object()).get("/safes/{{id}}", (_, r) -> Reply.ok(List.of(r.caller().orElseThrow(),
        r.header("X-Forwarded-For").orElseThrow()))).withHeaders("X-Forwarded-For");"""
with Rig(lab(DEFINE=DEFINE), 27830, heap="256m") as rig:
    staged(rig.whole(), "the cluster is not whole")
    port = 27850 + SHIFT
    proxy("nginx" if CONTROL else "haproxy", rig, port)
    staged(rig.get("/safes/a", headers={"X-Forwarded-For": OFFICE})[0] == "office", "the office was refused")
    staged(through(port, "GET", "/safes/a")[0] == 401, "an honest stranger was not refused")
    answers = [through(port, "GET", "/safes/a", headers={"X-Forwarded-For": OFFICE})[:2] for _ in range(6)]
verdict(
    [f"IN: a stranger got 200. The handler saw the caller and the header as {body.decode()}" for status, body in answers if status == 200]
)
