# N3. A forged receipt in a restore took a node down

**How it showed.** A restore carried a receipt whose answer was "refused: `outdated_client`". An import with that key then panicked the gateway's thread.
By reading, a receipt could also give an import a value of any type, of which the gateway would build a JSON tree of any size.

**Cause.** Two corrections met. A restore now brings receipts, which are its caller's word. And the gateway trusted a receipt's answer and type to be ones that a world had written for such a request.

**Fix.** A restore is refused if a receipt holds what no world keeps: an answer that settles nothing, or a type of over 1 KiB. The gateway packs nothing but a call again, and reads only a call's value by a receipt's type.

**Test.** `a_receipt_that_a_restore_has_forged_harms_no_node`, in the cluster tests.

**Cost.** Nothing.
