---
qmesh_run: [runuser, -u, "{{ qmesh_user }}", --, env, "QMESH_DIR={{ qmesh_dir }}", "{{ qmesh_command }}"]
# A relative path is taken from where Ansible was started, and not from the playbook.
qmesh_here: "{{ '.' | realpath }}"
qmesh_office_path: "{{ [qmesh_here, qmesh_office] | path_join }}"
