"""Runs a little C# with a module's generated bindings. It needs Mono."""
import glob, subprocess, tempfile

from rig import FOLDER


def build(cluster, wasm, statements):
    """They may use `world`, which has been welcomed to `vale`, and `Wait(task)`. Returns what runs them, and gives their output."""
    folder = tempfile.mkdtemp(dir=FOLDER)
    cluster.must("generate", wasm, "--language", "csharp", "--namespace", "Game", "--out", folder)
    open(f"{folder}/Main.cs", "w").write(f"""using System; using System.Linq; using System.Threading; using System.Threading.Tasks;
        namespace Game {{ static class Program {{
            static World world = new World(new Reprise.Options("vale", "{cluster.nodes[0].url}"));
            static T Wait<T>(T task) where T : Task {{ while (!task.IsCompleted) {{ world.Pump(); Thread.Sleep(2); }} task.Wait(); return task; }}
            static void Main() {{ Wait(world.SetView()); {statements} }}
        }} }}""")
    subprocess.run(["mcs", f"-out:{folder}/main.exe", *glob.glob(f"{folder}/**/*.cs", recursive=True)], check=True)
    return lambda: subprocess.check_output(["mono", f"{folder}/main.exe"], text=True, timeout=60).strip()
