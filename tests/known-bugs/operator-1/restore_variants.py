"""Neighbours of B4201 to B4204. It takes the name of one. A refusal is not wrong."""
from steps import *


def next_cluster(old):
    old.lose()
    return brisk_cluster()


def count(cluster):
    worlds = cluster.worlds(); release(cluster, *worlds)
    sent, got = {n: it for world in worlds for n, it in cluster.sent(world).items()}, sorted(n for it in worlds for n in cluster.got(it))
    return sent, got, worlds


def balance(cluster, gone=()):
    sent, got, worlds = count(cluster)
    verdict(sorted([*sent, *gone]) != got or set(sent.values()) - {"Delivered"}, f"{worlds} have sent {sent} and got {got}")


def arrived_once():
    """The shop's archive says that a coin is waiting, and the hub has it. The hub is restored twice."""
    old = lagging_cluster("shop")
    old.publish("hub", "shop"); pay(old, "shop", "hub", 1); old.must("outbox", "hold", "--world", "shop")
    old.call("shop", "pay", to="hub", n=2); old.archived("shop"); lag(); release(old, "shop"); old.archived("hub")
    new = next_cluster(old); restore(new, "--all", "--except", "shop"); new.archived("hub")
    new = next_cluster(new); restore(new, "--all"); balance(new)


def arrived_in_the_second():
    """The coin arrives in the second cluster, where the shop misses the archive."""
    old = lagging_cluster("hub")
    old.publish("hub", "shop"); old.archived("hub"); lag(); pay(old, "shop", "hub", 1); old.archived("shop"); old.lose()
    new = lagging_cluster("shop"); restore(new, "--all"); release(new, "hub", "shop"); new.archived("hub")
    new = next_cluster(new); restore(new, "--all"); balance(new)


def after_two_tries():
    """B4201's second try is made in two steps, is played on, and is lost."""
    old = brisk_cluster()
    old.publish("hub", "fair"); early = moment(); pay(old, "fair", "hub", 1); old.delete("fair")
    old.publish("newer"); late = moment()
    [old.call(it, "write", text="too late") for it in ("hub", "newer")]; old.archived("hub", "newer")
    new = next_cluster(old); new.must("restore", "--all", "--at", early); release(new, "hub", "fair"); pay(new, "fair", "hub", 2); new.archived("hub", "fair")
    new = next_cluster(new); restore(new, "--all", "--at", late, "--except", "newer"); restore(new, "--all", "--at", late)
    release(new, *new.worlds()); pay(new, "newer", "hub", 3); new.archived(*new.worlds())
    new = next_cluster(new); restore(new, "--all"); balance(new, [1])


def folder_ahead():
    """The hub comes from a folder that has more than its archive, and the next cluster is lost too."""
    old = lagging_cluster("hub")
    old.publish("hub", "shop"); pay(old, "shop", "hub", 1); old.archived("hub", "shop")
    lag(); pay(old, "shop", "hub", 2); data = old.primary("hub").data; old.archived("shop"); time.sleep(2); old.stop()
    new = brisk_cluster(); new.archive = None; restore(new, "--world", "hub", "--data", data); new.archive = ARCHIVE
    restore(new, "--all"); count(new); pay(new, "shop", "hub", 3); new.archived("hub", "shop")
    new = next_cluster(new); restore(new, "--all"); balance(new)


def folder_beside_a_peer():
    """The hub is deleted, and comes back from a node's folder beside the live shop. Then the cluster is lost."""
    old = brisk_cluster()
    old.publish("hub", "shop"); pay(old, "shop", "hub", 1); old.archived("hub", "shop"); time.sleep(2)
    node = old.nodes[2]; node.stop(); shutil.copytree(node.data, f"{FOLDER}/saved"); old.start(); old.delete("hub")
    old.archive = None; restore(old, "--world", "hub", "--data", f"{FOLDER}/saved")
    restore(old, "--world", "hub", "--data", f"{FOLDER}/saved", "--as", "look"); old.archive = ARCHIVE
    old.delete("look"); count(old); pay(old, "shop", "hub", 2); pay(old, "hub", "shop", 3); old.archived("hub", "shop")
    new = next_cluster(old); restore(new, "--all"); balance(new)


def renamed_and_name_used_again():
    """The shop is deleted and restored as `store` in its own cluster. A new shop is founded, and the cluster is lost."""
    old = brisk_cluster()
    old.publish("hub", "shop"); pay(old, "hub", "shop", 1); old.archived("hub", "shop"); before = moment(); time.sleep(2); old.delete("shop")
    restore(old, "--world", "shop", "--as", "store"); old.publish("shop"); count(old); pay(old, "hub", "shop", 2); pay(old, "hub", "store", 3)
    old.archived(*old.worlds()); new = next_cluster(old)
    need(new.show("restore", "--all", *["--at", before] * ("--at" in sys.argv))[0] == 0, "refused"); balance(new)


globals()[WORDS[0]]()
