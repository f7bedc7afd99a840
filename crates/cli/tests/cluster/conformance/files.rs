//! Every type of value through files of each format, and a folder of them into many worlds.

use std::fs;

use serde_json::json;

use super::values::{extremes, invention};
use crate::commands::reprise;
use crate::rig::{Stage, assert_says, output};

#[test]
fn a_folder_of_exports_goes_into_each_world_whole_or_not_at_all() {
    let (stage, folder) = (
        Stage::start("gamut", &["gamut", "eu-1", "eu-2"], &[]),
        tempfile::tempdir().unwrap(),
    );
    let run = |words: &str| {
        output(reprise(&stage, &Vec::from_iter(words.split(' '))).current_dir(&folder))
    };
    let save = |name: &str, text: &str| fs::write(folder.path().join(name), text).unwrap();
    let export = |what: &str| run(&format!("export {what} --plain")).unwrap();
    stage.run("store", json!({"id": 1, "sample": invention()}));
    stage.run("store", json!({"id": 2, "sample": extremes()}));

    save("label.csv", "Tag;Text\r\n1;first\r\n");
    for format in ["csv", "json", "jsonl"] {
        save("sample.csv", &export(&format!("sample --format {format}")));
        assert_says(
            run("import --folder . --replace -w eu-*").unwrap(),
            "3 rows into 2 tables of eu-1",
        );
        assert_eq!(export("sample -w eu-2"), export("sample"));
    }

    save("label.csv", "tag,text\n2,second\n");
    save("secret.csv", "id\n1\n1\n");
    assert_says(
        run("import --folder . --replace -w eu-*").unwrap_err(),
        "table `secret`: line 3, row 2",
    );
    assert_says(export("label -w eu-1"), "first");
}
