"""U8. A world's three nodes die, so their series end. MONITORING.md says that `WorldDown` rings when no copy serves. It needs `promtool`."""
import json, os, subprocess, sys, tempfile


def rings(last_values):
    """Whether an alert that is critical rings five minutes after the nodes began to give those values."""
    series = [{"series": f'{name}{{job="reprise", instance="{node}"{more}}}', "values": "1x5 " + values} for node in "abc"
              for name, more, values in [("reprise_world_serving", ', world="w"', last_values[0]), ("up", "", last_values[1])]]
    expected = {"expr": 'count(ALERTS{severity="critical", alertstate="firing"}) > bool 0', "eval_time": "11m", "exp_samples": [{"labels": "{}", "value": 1}]}
    with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
        json.dump({"rule_files": [os.environ["PROJECT"] + "/deploy/alerts.yml"],
                   "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [expected]}]}, file)
        file.flush()
        return subprocess.run(["promtool", "test", "rules", file.name]).returncode == 0


assert rings(["0x10", "1x10"]), "nothing rings even for living copies that do not serve"
is_silent = not rings(["stale", "0x10"])
print("BUG: no critical alert rings when every copy's node is down" if is_silent else "ok: a critical alert rings")
sys.exit(is_silent)
