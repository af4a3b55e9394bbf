# upgrade-1: A block server that has the name of a catalog replica is refused after the upgrade

Status: fixed

The upgrade tester, a model, named v0.1.0 nodes after their hosts. Once a new replica led, it refused every heartbeat.

Certificates of v0.1.0 state no kind, and the filter gave each name one kind, the catalog's first. Such a certificate may now also
call what its name may call as a block server. Certificates with a kind are checked as before.

`TestCertificateWithoutAKindHasEveryKindOfItsName` fails without the fix, and the script passes. The first version also gave
every v0.1.0 replica the methods of an unregistered node, which `TestEveryMethodAgainstEveryRole` caught; now the name must be that
of a registered block server.
