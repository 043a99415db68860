# A token went to another user's listener

**Found** on 0.3.0 by a tester, which was a model.

**How it showed.** On loopback without TLS, a node stopped and another Unix user listened on its port. A client that
named its credentials sent that user its token.

**Cause.** Only nodes, and clients that found their credentials through `up`'s link, asked the kernel who was listening,
and only over IPv4. The status page kept the token and sent it with every poll.

**Fix.** Every connection over loopback without TLS is checked before its hello, over IPv6 too. The listener must belong
to the process's own user, root, the owner of the token's file, or a user in `node-users`, a file that new credentials
start with their maker's number. A browser cannot ask the kernel, so the page exchanges the token for a key that dies
with the node's process. Other tools that talk HTTP still send what they are told to, and a kernel that cannot say who
owns a socket leaves the check undone.

**Test.** `Secrets.AreNotShownToAnotherUserWhoTookAPort`, and
`test_an_open_page_sends_nothing_that_is_good_once_its_node_has_stopped`. The tester's script and the page's test failed
before. The unit test uses the new interface, so it could not be run on the old code.

**Cost.** Somebody who has a copy of older credentials, and reaches another user's nodes over loopback without TLS, must
add one line to `node-users`. The refusal says which. Without TLS the page asks for the token again after its node
restarts.
