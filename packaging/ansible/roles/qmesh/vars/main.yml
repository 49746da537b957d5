---
qmesh_run: [runuser, -u, "{{ qmesh_user }}", --, env, "QMESH_DIR={{ qmesh_dir }}", "{{ qmesh_command }}"]
# A relative path is taken from where Ansible was started, and not from the playbook.
qmesh_here: "{{ '.' | realpath }}"
qmesh_office_path: "{{ [qmesh_here, qmesh_office] | path_join }}"
qmesh_signed: "{{ query('ansible.builtin.fileglob', qmesh_office_path + '/manifests/*.manifest') | sort }}"
qmesh_build_path: "{{ [qmesh_here, qmesh_package or qmesh_binary] | path_join }}"
qmesh_pid_file: "{{ qmesh_dir }}/qmesh.pid"
# The office has an empty file for each host that an upgrade has stopped, until that can vote again.
qmesh_not_back_file: "{{ qmesh_office_path }}/{{ inventory_hostname }}.upgrading"
qmesh_not_back: "{{ query('ansible.builtin.fileglob', qmesh_office_path + '/*.upgrading') | map('basename') | map('splitext') | map('first') | list }}"
