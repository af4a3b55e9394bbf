# calls-14: A resent `user revoke` might exit 3

Status: not a bug

A tester, a model, suspected it from reading. The catalog does answer a second revocation with "not found". But `CallMutation` turns every
error after an unanswered try into an unknown outcome, which `TestUnknownOutcomeSurvivesLaterRefusals` checks. The command therefore exits 6 and advises a
check, as documented. This conclusion comes from reading and that test, not from a run with a lost response.
