"""The cluster and its archive are lost, and a node's folder is left. REPRISE_ARCHIVE is still set. The control unsets it."""
from rig import *

old = Cluster()
old.publish("ember")
old.call("ember", "write", text="kept"); time.sleep(2)
old.stop(); shutil.rmtree(ARCHIVE)
it = Cluster(archive=None)
ENV.update(AWS_ENDPOINT=f"http://127.0.0.1:{free_port()}", AWS_ALLOW_HTTP="true", AWS_ACCESS_KEY_ID="a", AWS_SECRET_ACCESS_KEY="b", AWS_REGION="c")
it.archive = None if CONTROL else "s3://backups/live"
code, _ = it.show("restore", "--world", "ember", "--data", old.nodes[0].data, "--unconfirmed")
verdict(code, "a restore from a folder fails for want of the archive")
