"""With an authenticator that reads a cookie, a page of another origin loads a member's raw reply with a script tag, and reads what it says.

docs/security.md: nodes answer 403 to "a request from another origin, even another port or subdomain, with a cookie". Chromium sends no Origin with
such a request, but says in Sec-Fetch-Site where it is from. The other page is on another port, which gets cookies with SameSite=Strict.
With --control the tag has crossorigin=use-credentials, so that Origin is sent."""

import http.server
import threading

from staging.guarding import CLUB, Secret
from staging.rig import Browser, Rig, lab, staged, verdict, within
from staging.talking import CONTROL


class Page(http.server.BaseHTTPRequestHandler):
    def do_GET(h):
        h.send_response(200)
        h.send_header("Content-Type", "text/html")
        h.end_headers()
        h.wfile.write(b"<p>another site")

    def log_message(*_):
        pass


site = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Page)
threading.Thread(target=site.serve_forever, daemon=True).start()
secret = Secret("one=first")
with Rig(lab(**CLUB), 27650, *secret.flags, heap="256m") as rig:
    staged(rig.whole(), "the cluster is not whole")
    node, browser = f"http://127.0.0.1:{rig.port('n1')}", Browser()

    def load():
        return browser.run(f"""new Promise(done => {{ const tag = document.createElement('script'); {"tag.crossOrigin = 'use-credentials';" * CONTROL}
            tag.src = '{node}/private/a/me.js'; tag.onload = tag.onerror = _ => done(window.member ?? ''); document.documentElement.append(tag); }})""")

    browser.do("Network.setCookie", name="token", value="one", url=node + "/", httpOnly=True, sameSite="Strict")
    browser.open(node + "/clubs/a")
    staged(within(20, lambda: load() == "first"), "the application's own page was refused")
    browser.open(f"http://127.0.0.1:{site.server_port}/")
    staged(within(20, lambda: browser.run("location.port") == str(site.server_port)), "the other page did not open")
    seen = load()
verdict([f"READ: a page of another origin was answered as the visitor, and learnt that the member is '{seen}'"] if seen else [])
