"""A SeaweedFS on one machine of a fleet, for its continuous backup. Its keys are no secret."""
import json
import subprocess
import time
from pathlib import Path

URL = "s3://backups/fleet"
KEY, SECRET = "fleet-key", "fleet-secret"
PORTS = {"master": 9300, "volume": 9302, "filer": 9304, "s3": 9306}
ATTEMPTS_MAX = 60


def environment(host: str) -> dict[str, str]:
    """With these, no client looks for a cloud's metadata service."""
    return {"AWS_ENDPOINT_URL": f"http://{host}:{PORTS['s3']}", "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": KEY,
            "AWS_SECRET_ACCESS_KEY": SECRET, "AWS_EC2_METADATA_DISABLED": "true"}


def command(weed: str, host: str, folder: Path) -> list[str]:
    folder.mkdir(exist_ok=True)
    user = {"name": "fleet", "actions": ["Admin", "Read", "Write", "List"], "credentials": [{"accessKey": KEY, "secretKey": SECRET}]}
    (folder / "users.json").write_text(json.dumps({"identities": [user]}))
    return [weed, "server", "-s3", f"-s3.config={folder}/users.json", f"-dir={folder}", f"-ip={host}", f"-ip.bind={host}",
            "-master.telemetry=false", "-s3.port.iceberg=0", "-volume.max=100", "-master.volumeSizeLimitMB=1024", "-volume.minFreeSpace=0",
            *(flag for part, port in PORTS.items() for flag in (f"-{part}.port={port}", f"-{part}.port.grpc={port + 1}"))]


def create(weed: str, host: str) -> None:
    shell = [weed, "shell", f"-master={host}:{PORTS['master']}.{PORTS['master'] + 1}"]
    for _ in range(ATTEMPTS_MAX):
        time.sleep(1)
        if "backups" in subprocess.run(shell, input="s3.bucket.create -name backups\ns3.bucket.list\n", capture_output=True, text=True).stdout:
            return
    raise SystemExit("the bucket could not be made")
