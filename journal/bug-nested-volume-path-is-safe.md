# A volume whose path contains another tenant's volume is safe

- **Found by** an independent tester (a model). **Open.**
- **Symptom.** One tenant has the NFS path `/exports/acme`, and another binds `/exports`. Nothing alerts.
- **Cause.** `identifyStorage` names a counter after the path, and the ledger compares only equal names.
- **Failed attempt.** Each volume also took a shared charge on its parent directories. That caught this case and left siblings safe, but failed for a read-only parent, and for a parent that follows an erased child.
- **Test.** The expected failure `nested_volume_path_is_safe.py`.
