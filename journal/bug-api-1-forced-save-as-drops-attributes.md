# api-1: A forced `SaveAs` drops attributes

Status: open

Found by a tester, a model, on d2eca42. Trigger: SaveAs with Force gives a clone an absent path. Expected: it has the mode
and extended attributes of its source, as with IfAbsent (control).
`test/bugs/testdata/api/forced_save_as_drops_attributes.sh` shows it. No fix was attempted, because time ran out.
