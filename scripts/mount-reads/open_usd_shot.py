"""Usage: open_usd_shot.py SHOW_DIRECTORY. Composes the shot, reads all points and resolves all textures."""
import sys
import time

from pxr import Usd, UsdGeom

start_time = time.monotonic()
stage = Usd.Stage.Open(f"{sys.argv[1]}/seq/sq010/sh010/layout/publish/v001/shot.usda")
open_duration = time.monotonic() - start_time
point_count = texture_count = 0
for prim in stage.Traverse():
    if prim.IsA(UsdGeom.Mesh):
        point_count += len(UsdGeom.Mesh(prim).GetPointsAttr().Get())
    elif prim.HasAttribute("inputs:file"):
        texture_count += bool(prim.GetAttribute("inputs:file").Get().resolvedPath)
total_duration = time.monotonic() - start_time
print(f"open {open_duration:.2f} s, total {total_duration:.2f} s, {point_count} points, {texture_count} textures")
