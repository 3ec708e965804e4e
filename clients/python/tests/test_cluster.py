"""The client against a real cluster of two nodes."""

import json
import os
import signal
import subprocess
import tempfile
import time
import unittest
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any, ClassVar
from unittest import mock

from tidemark import Search, Tidemark, TidemarkError

LAUNCHER = Path(__file__).resolve().parents[3] / "tidemark"
ENGINE = f"--engine=sum=python3 {LAUNCHER.parent}/examples/smallest-engine/engine.py"


class ClusterTest(unittest.TestCase):
    nodes: ClassVar[list[dict[str, Any]]]
    folder: ClassVar[Path]

    @classmethod
    def setUpClass(cls) -> None:
        folder = cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        up = subprocess.Popen(
            [LAUNCHER, "up", "--dir", folder, "--port=0", "--nodes=2", ENGINE],
            stdout=subprocess.DEVNULL,
        )
        cls.addClassCleanup(up.wait)
        cls.addClassCleanup(up.terminate)
        while not (folder / "cluster.json").exists():
            assert up.poll() is None, "the cluster did not start"
            time.sleep(0.1)
        processes = json.loads((folder / "cluster.json").read_text())["processes"]
        cls.nodes = [each for each in processes if each["role"] == "node"]

    def setUp(self) -> None:
        self.client = self.enterContext(Tidemark(*(node["url"] for node in self.nodes)))
        self.name = self.id().rpartition(".")[2]
        self.client.create(self.name, {"title": "text", "größe": "long"}, shards=2)

    def test_upserts_share_a_row(self) -> None:
        upsert = {"id": "a", "_patch": True, "_upsert": True}
        change = self.client.write(self.name, [{**upsert, "größe": 3}, {**upsert, "title": "oak"}])
        hits = self.client.search(self.name, {"min_change": change})["hits"]
        self.assertEqual([hit["row"] for hit in hits], [{"größe": 3, "title": "oak"}])

    def test_writes_searches_and_pages(self) -> None:
        rows = [{"id": f"r{n}", "title": "Café table", "größe": n} for n in range(25)]
        change = self.client.write(self.name, rows)
        search: Search = {
            "text": "cafe",
            "sort": [{"field": "größe"}],
            "pin": True,
            "min_change": change,
        }
        pages = list(self.client.pages(self.name, search))
        self.assertEqual(
            [{"id": hit["id"], **hit["row"]} for page in pages for hit in page["hits"]], rows
        )
        self.assertEqual(self.client.seen_version(self.name), pages[0]["version"])
        both = self.client.searches(self.name, [{"query": "tabel"}, {"text": "chair"}])
        self.assertEqual([answer["total"] for answer in both], [25, 0])

    def test_lists_collections_and_their_usage(self) -> None:
        self.client.write(self.name, [{"id": "a"}, {"id": "b"}])
        self.assertEqual([each["name"] for each in self.client.collections(self.name)], [self.name])
        self.assertEqual([each["written_rows"] for each in self.client.usage(self.name)], [2])

    def test_an_unknown_node_is_not_stoppable(self) -> None:
        self.assertEqual(self.client.stoppable(["none", "nor/this"]), [])

    def test_finalizing_without_an_upgrade_changes_nothing(self) -> None:
        status = self.client.upgrade_status()
        self.assertIn("c1", [each["id"] for each in status["processes"]])
        self.assertEqual(self.client.finalize_upgrade()["level"], status["level"])

    def test_saves_a_key_once_and_follows_a_new_collection_of_the_name(self) -> None:
        first = self.client.write(self.name, [{"id": "a"}], key="k")
        self.assertEqual(self.client.write(self.name, [{"id": "a"}], key="k"), first)
        self.client.drop(self.name)
        self.client.create(self.name, {"title": "text"})
        change = self.client.write(self.name, [{"id": "b"}])
        hits = self.client.search(self.name, {"min_change": change})["hits"]
        self.assertEqual([hit["id"] for hit in hits], ["b"])

    def upload(self, name: str, text: str) -> dict[str, Any]:
        (self.folder / "file").write_text(text)
        where = [f"--store={self.folder}/store", f"--url={self.nodes[0]['url']}"]
        upload = [LAUNCHER, "segment", "upload", name, self.folder / "file", *where]
        return {"shards": "0", "rows": json.loads(subprocess.check_output(upload))}

    def test_the_smallest_engine_reads_plain_numbers_beside_rows(self) -> None:
        made = self.client.call("PUT", "/v1/collections/plain", {"engine": "sum", "shards": 1})
        segments = [self.upload("plain", text) for text in ("1 2\n2", "30", '{"0": 400}')]
        seal = {"type": "seal", "segments": segments}
        change = self.client.submit("plain", {"collection_id": made["id"], "change": seal})
        first = self.client.query("plain", "sum", change, pin=True)
        self.assertEqual(first["result"], 435)

        removal = {"type": "seal", "remove": [3]}
        change = self.client.submit("plain", {"collection_id": made["id"], "change": removal})
        self.assertEqual(self.client.query("plain", "sum", change)["result"], 35)
        self.assertEqual(self.client.query("plain", "sum", cursor=first["cursor"])["result"], 435)

    def test_withdraws_a_seal_that_its_engine_refuses(self) -> None:
        made = self.client.call("PUT", "/v1/collections/own", {"engine": "sum", "shards": 1})
        segment = self.upload("own", "no numbers")

        def submit(**change: Any) -> int:
            return self.client.submit("own", {"collection_id": made["id"], "change": change})

        change = submit(type="seal", segments=[segment])
        self.assertEqual(self.client.pieces("own"), [])
        [piece] = self.client.pieces("own", "saved")
        named = {"segment": piece["segment"]["id"], "shards": piece["shards"]}
        submit(type="compact", inputs=[named], outputs=[])
        self.assertEqual(self.client.query("own", "sum", change)["result"], 0)

    def ids(self, change: int) -> list[str]:
        hits = self.client.search(self.name, {"min_change": change})["hits"]
        return sorted(hit["id"] for hit in hits)

    def test_saves_a_position_once(self) -> None:
        saved = self.client.write_at(self.name, [{"id": "a"}], "feed/0", 2**60)
        self.client.write_at(self.name, [{"id": "old"}], "feed/0", 7)
        with self.assertRaisesRegex(TidemarkError, "feed/0"):
            self.client.write_at(self.name, [{"id": "gap"}], "feed/0", 2**61, after=2**60 + 1)
        status = self.client.status(self.name)
        self.assertEqual(
            (status["sources"], status["saved"]), ({"feed/0": 2**60}, saved["change"])
        )

    def test_publishes_a_draft_with_or_without_later_changes(self) -> None:
        for discard, expected in (False, ["drafted", "late"]), (True, ["drafted"]):
            draft = self.client.create_draft(self.name, "nightly", "empty")["name"]
            self.assertEqual([each["name"] for each in self.client.drafts(self.name)], [draft])
            self.client.write(draft, [{"id": "drafted"}])
            self.client.write(self.name, [{"id": "late"}])
            self.client.checkpoint(self.name, "last")
            published = self.client.publish(self.name, "nightly", discard, min_rows_share=0)
            self.assertEqual(self.ids(published["change"]), expected)
        self.assertEqual(self.ids(self.client.rollback(self.name, "last")), ["drafted", "late"])

    def test_a_publish_keeps_revisions_unless_it_discards_them(self) -> None:
        self.client.write(self.name, [{"id": "gone", "_delete": True, "_revision": 9}])
        for discard, expected in (False, ["drafted"]), (True, ["drafted", "gone"]):
            draft = self.client.create_draft(self.name, "nightly", "empty")["name"]
            self.client.write(draft, [{"id": "drafted"}])
            self.client.publish(self.name, "nightly", discard_revisions=discard, min_rows_share=0)
            replayed = self.client.write(self.name, [{"id": "gone", "_revision": 5}])
            self.assertEqual(self.ids(replayed), expected)

    def test_sets_the_residency(self) -> None:
        status = self.client.set_residency(self.name, "on_demand")
        self.assertEqual(status["residency"], "on_demand")

    def test_stops_at_a_quota_and_goes_on_after_deletes(self) -> None:
        rows = [{"id": f"r{n}", "title": f"table {os.urandom(40).hex()}"} for n in range(3000)]
        self.ids(self.client.write(self.name, rows))
        self.client.set_quota(self.name, self.client.status(self.name)["bytes"])
        # It retries until its time is up, which must be after a cold worker has built the batch.
        hasty = self.enterContext(Tidemark(self.nodes[0]["url"], timeout_s=10))
        draft = self.client.create_draft(self.name, "larger", "empty")["name"]
        self.client.write(draft, rows + [{**row, "id": row["id"] + "+"} for row in rows])
        url = f"{self.nodes[0]['url']}/v1/collections/{self.name}/drafts/larger/publish"
        with self.assertRaises(urllib.error.HTTPError) as published:
            urllib.request.urlopen(url, b"{}")
        self.assertEqual(json.load(published.exception)["error"]["code"], "over_quota")
        with self.assertRaises(TidemarkError) as refused:
            hasty.write(self.name, [{**row, "id": row["id"] + "+"} for row in rows[:1500]])
        self.assertEqual(refused.exception.code, "over_quota")

        self.client.write(self.name, [{"id": row["id"], "_delete": True} for row in rows[:2000]])
        self.client.write(self.name, rows[:1000])
        self.assertNotIn("quota_bytes", self.client.set_quota(self.name, None))

    def test_fences_a_write_that_it_has_given_up(self) -> None:
        hasty = self.enterContext(Tidemark(self.nodes[0]["url"]))
        hasty.write(self.name, [{"id": "a", "größe": 0}])
        late = {"Idempotency-Key": "late", "Tidemark-Write-Token": hasty._write_tokens[self.name]}
        os.kill(self.nodes[0]["pid"], signal.SIGSTOP)
        try:
            # On a busy machine the node may run on for a moment, and save the write.
            state = ["ps", "-o", "state=", "-p", str(self.nodes[0]["pid"])]
            while not subprocess.check_output(state).startswith(b"T"):
                time.sleep(0.01)
            with self.assertRaises(TidemarkError), mock.patch.object(hasty, "_timeout_s", 1):
                hasty.write(self.name, [{"id": "a", "größe": 1}], key="late")
        finally:
            os.kill(self.nodes[0]["pid"], signal.SIGCONT)
        hasty.write(self.name, [{"id": "a", "größe": 2}])
        url = f"{self.nodes[1]['url']}/v1/collections/{self.name}/rows"
        with self.assertRaises(urllib.error.HTTPError) as refused:
            urllib.request.urlopen(urllib.request.Request(url, b'{"id": "a"}', late))
        refused.exception.close()
        self.assertEqual(refused.exception.code, 412)

    def test_goes_round_a_paused_node(self) -> None:
        os.kill(self.nodes[0]["pid"], signal.SIGSTOP)
        self.addCleanup(os.kill, self.nodes[0]["pid"], signal.SIGCONT)
        for n in range(1, 6):
            change = self.client.write(self.name, [{"id": f"r{n}"}])
            self.assertEqual(
                self.client.search(self.name, {"min_change": change, "timeout_ms": 30_000})[
                    "total"
                ],
                n,
            )

    def test_says_what_is_wrong(self) -> None:
        for row in ({"id": "a", "größe": "large"}, {"id": "a", "größe": float("nan")}):
            with self.assertRaises(TidemarkError) as caught:
                self.client.write(self.name, [row])
            self.assertEqual(
                (caught.exception.code, caught.exception.retryable), ("bad_request", False)
            )
        with self.assertRaisesRegex(TidemarkError, "absent"):
            self.client.status("absent")
