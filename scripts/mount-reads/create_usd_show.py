"""Usage: create_usd_show.py OUTPUT_DIRECTORY ASSET_COUNT

Writes a shot that references each asset (4 layers, 2 textures)."""
import os
import sys

import numpy
from pxr import Sdf, Usd, UsdGeom, UsdShade, Vt

output_directory, asset_count = sys.argv[1], int(sys.argv[2])
generator = numpy.random.default_rng(1)
shot = Usd.Stage.CreateNew(f"{output_directory}/seq/sq010/sh010/layout/publish/v001/shot.usda")
for index in range(asset_count):
    name = f"prop{index:04d}"
    relative_directory = f"assets/prop/{name}/publish/v001"
    directory = f"{output_directory}/{relative_directory}"
    os.makedirs(f"{directory}/tex")
    geometry = Usd.Stage.CreateNew(f"{directory}/geo.usdc")
    mesh = UsdGeom.Mesh.Define(geometry, f"/{name}/mesh")
    mesh.GetPointsAttr().Set(Vt.Vec3fArray.FromNumpy(generator.random((5000, 3), dtype="f4")))
    geometry.SetDefaultPrim(geometry.GetPrimAtPath(f"/{name}"))
    geometry.Save()
    material = Usd.Stage.CreateNew(f"{directory}/mtl.usdc")
    for channel in ("diffuse", "roughness"):
        with open(f"{directory}/tex/{channel}.1001.png", "wb") as texture:
            texture.write(generator.bytes(20000))
        shader = UsdShade.Shader.Define(material, f"/{name}/mtl/{channel}")
        shader.CreateInput("file", Sdf.ValueTypeNames.Asset).Set(f"./tex/{channel}.1001.png")
    material.SetDefaultPrim(material.GetPrimAtPath(f"/{name}"))
    material.Save()
    payload = Sdf.Layer.CreateNew(f"{directory}/payload.usda")
    payload.subLayerPaths = ["./mtl.usdc", "./geo.usdc"]
    payload.defaultPrim = name
    payload.Save()
    asset = Usd.Stage.CreateNew(f"{directory}/{name}.usda")
    root = UsdGeom.Xform.Define(asset, f"/{name}").GetPrim()
    root.GetPayloads().AddPayload("./payload.usda")
    asset.SetDefaultPrim(root)
    asset.Save()
    shot.DefinePrim(f"/world/{name}").GetReferences().AddReference(
        f"../../../../../../{relative_directory}/{name}.usda"
    )
shot.Save()
