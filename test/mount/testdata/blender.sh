# Blender saves a scene, reopens and saves it on the other mount, and renders it. The OpenEXR tools process the frame.
run_blender() { blender --background --factory-startup "${@:2}" --python-exit-code 1 --python-expr "import bpy; $1"; }

run_blender "bpy.ops.mesh.primitive_monkey_add(); bpy.ops.wm.save_as_mainfile(filepath='$MOUNT/scene.blend')"
run_blender "bpy.data.objects['Suzanne'].location.x = 2; bpy.ops.wm.save_mainfile()" "$PEER/scene.blend"
test "$(ls .cowstore-versions/scene.blend | wc -l)" = 2
cmp scene.blend1 "$(ls -v .cowstore-versions/scene.blend/* | head -1)"

run_blender "
assert bpy.data.objects['Suzanne'].location.x == 2
scene = bpy.context.scene
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = 'CYCLES', 2, False
scene.render.resolution_x, scene.render.resolution_y = 320, 180
scene.render.image_settings.file_format, scene.render.filepath = 'OPEN_EXR', '//frame.exr'
bpy.ops.render.render(write_still=True)" "$MOUNT/scene.blend"

exrheader "$PEER/frame.exr" | grep -F '(0 0) - (319 179)'
for directory in "$LOCAL" "$MOUNT"; do
	exrmaketiled -m frame.exr "$directory/tiled.exr"
	exrstdattr -owner studio "$directory/tiled.exr" "$directory/final.exr"
done
cmp "$LOCAL/final.exr" "$PEER/final.exr"
