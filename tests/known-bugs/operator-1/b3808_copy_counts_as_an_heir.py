"""A shop comes, trades with the hub and goes. A closed copy of it is made, to look at. The hub then goes back to before the shop.

The control makes no copy.
"""
from steps import *

it = brisk_cluster()
it.publish("hub"); point = it.call("hub", "write", text="before"); time.sleep(0.5)
it.publish("shop"); pay(it, "shop", "hub", 1); it.delete("shop")
if not CONTROL:
    it.must("restore", "--world", "shop", "--as", "look", "--closed")
it.delete("hub")
code, text = it.show("restore", "--world", "hub", "--at", point)
verdict(code and "look" in text, "a closed copy gets the hub's restore refused")
